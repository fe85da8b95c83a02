# N1603: a retry with its true age applied again

**Found by** a model that recorded histories under bursts. With a heap of 512 MiB and 4,500 writes a second, a scaling that was retried after 24 s overwrote a newer one.

**Cause.** A server inferred from a generation's size that it had lasted 30 s or 5 minutes. But a generation also ends, at any age, when it reaches a tenth of the state budget or 1,000,000 keys.

| Option | Why not |
|---|---|
| Never end a generation before 30 s, and refuse writes while it is full | One namespace's flood would refuse all others' writes |
| Trust only what the server has observed | A restarted server would answer ordinary retries with an unknown outcome |
| Infer the overflow from the size too | The budget may have grown since |
| **The leader records the overflow** | Chosen |

**Fix.** `ClusterInfo.overflowed_keys_sequence` names such a generation, from feature level 5. A server then trusts only the time for which it has seen that generation itself.

**Cost.** During such a flood, a retry that is older than the server's observation gets 409 with the outcome `unknown`.

**Test.** `IdempotencyTest.noKeyIsDroppedWithinTheMinimumRetentionThatTheStateGives`.
