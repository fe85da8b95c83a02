# N1629: slow downloads of backups kept old states in the heap until OutOfMemoryError

**Found by** a model that tested storage on real processes.

**Symptom.** Four clients read backups at 500 KB/s while all jobs were replaced after the start of each. The server exited.

**Cause.** A streamed response holds its state while its client reads. Only the number of such responses was bounded.

**Fix.** Every 100 ms, a streamed response of any kind adds what the current state has replaced to a running total (`RetainedStates`). If the responses from the newest to itself retain more than
one state budget, it is closed. One response alone, or several of one state, can always finish.

| Option | Result |
|---|---|
| Write the backup to the server's disk first | Rejected. It needs a third snapshot's space for each download, and does not cover lists |
| Limit a response's duration | Rejected. A large backup over a slow link would never finish, although an idle cluster retains nothing |
| Charge each response for its whole state | Rejected. Two downloads of nearly the same large state would close each other |
| A counter for each response | Built first. The counters were read at different times, so a test with three responses of one state closed two |
| One running total of replaced records | Chosen |

**Cost.** While a response lasts over 100 ms, its thread compares consecutive states, in time proportional to their difference. A record that is replaced repeatedly counts each time,
so a response can be closed early. A reload of the state during such a response can still hold three copies for a moment.

**Test.** `RetainedStatesTest` checks the rule; it tests a new class, so it could not run before the fix. In the original case the server now closes the oldest download four times, and keeps running.
