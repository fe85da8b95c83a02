# K9: discovery was empty while all agents were silent

**Found by.** A review of 0.2.0 on real processes (by a model).

**Symptom.** With `lease: 5m` and all agents paused for 35 s, every task served, and a proxy loaded an empty list.

**Cause.** Discovery dropped the tasks of every worker that was `down`.

**Fix.** A [silent worker's tasks](listed-addresses.md#silent-workers) stay listed within their leases if the job has no others, or most workers are
silent. The reproduction passes on real processes.

**Tests.** `SilentWorkerDiscoveryTest`.
