# L12: an outage that is shorter than the lease can stop tasks

**Found by** an independent reader of the documents (a model), which admitted the limit. **Open: a fix would break another promise.**

**Reproduction.** In the simulator, a loss of the quorum for 19 s stops a task whose lease is 20 s. With five servers that were partitioned, killed or without power:

| Tasks on each worker | Longest outage that all 16 runs survived |
|---|---|
| 1 | 15 s, the longest that was tried |
| 80 | 13 s. At 14 s, 3 runs failed |

**Cause.** The lease counts from the last renewal, up to 2.2 s before the outage. SIGKILL precedes its end by up to 1.5 s, the stop signal precedes that by up to a tenth
of the lease, and the next grant needs an election.

**Why it stays.** A worker cannot tell an outage of all servers from its own loss of the network. In the second case it must kill its tasks within `lease` of its last
granted renewal. That renewal precedes the outage, and the next one follows it, so no outage of nearly `lease` can be survived. The only fix is to enforce a longer time than the job asks for.

**Attempt.** That was measured in the simulator: 80 tasks on each worker, and a power loss of all servers for 19.9 s.

| Enforced time | Runs that stopped a task | A dead worker's tasks are replaced after (computed) |
|---|---|---|
| 25 s | 7 of 8 | 26.5 s |
| 26 s | 2 of 8 | 27.5 s |
| 27 s | 0 of 8 | 28.5 s, in place of 21.4 s |

It was not adopted. A cut-off worker's task would run for 7 s beyond the `lease` on which its user may rely, and every replacement would be a third later.
A user who prefers that gets exactly the same by setting `lease: 27s`.

**What changed.** Renewals resume [two round trips sooner](bug-N90-leases-under-saturation.md) after an outage. [The job file's reference](../docs/job-file.md#leases) says how much to add, which
for a long lease includes `stop_timeout`. `LeaseTest.tasksOutlastAnOutageWithinTheDocumentedBound` checks that bound.

**Test.** `LeaseLimitsTest.outageShorterThanTheLeaseStopsNoTask`, which is expected to fail.
