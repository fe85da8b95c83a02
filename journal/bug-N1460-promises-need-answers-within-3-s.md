# N1460: servers with almost no CPU give no promises in time (open)

**Found by** the release check, with a variation of [N90](bug-N90-leases-under-saturation.md). Five servers shared one core with busy loops, on a machine with a load of 100 to 165. The tasks had the default lease.

| Busy loops | Writes a second, at most | Runs in which tasks stopped |
|---|---|---|
| 40, as in N90 | 2.5 | 0 of 1 |
| 40 | 10 | 0 of 1 |
| 80 | 2.5 | 0 of 1 |
| 80 | 10 | 4 of 4, after 18 to 41 s |

**Cause.** With 80 loops a server gets about 1% of a core, and its threads wait 1 to 4 s for each turn. There was no election, but a grant took 13 to 18 s.
A [promise](lease-promises.md) covers 10 s from the worker's request, and `PromiseCollector` discards a request that no majority has answered within 3 s.

**Failed attempt.** The gateway kept every request for 10 s, instead of one for each worker for 3 s. Tasks stopped in 3 of 3 runs, after 17 to 19 s.
The slower half of the answers took 3 to 11 s inside the gateway alone, which is too late whatever its timeout. The change should help with round trips of 3 to 6 s, which was not tested.
It was not kept, because it multiplies the pending requests of a large fleet during a stall, and that cost was not measured.

**Test.** `LeaseLimitsTest` stalls all disks. It passes with a round trip of 2 s between the servers, and is expected to fail with 4 s.
