# N920: after a pause of a majority, a leader could ignore renewals for seconds

**Found by** the [independent check of 0.4.0](independent-check-0.4.0.md), in the simulator, before the release.

**Cause.** The [stall timeout](timeouts-follow-the-quorum.md) is at least 15 times the longest recent stall of a majority, which halves every 3 s.
One pause of 1 s therefore lengthened it for about 10 s, although every barrier passed in milliseconds again. A leader that
ignored renewals in that time stayed, and in one of nine trials after a pause a lease of 5 s lapsed under a healthy quorum.

The table has the time until such a leader is replaced, on five servers with a lease of 5 s. The fault begins 0.5, 3 or 6 s after the servers serve again.

| Pause of three servers | 0.3.0 | Before the fix | After it |
|---|---|---|---|
| None | 1.4, 1.9, 2.2 s | 1.6, 1.2, 1.3 s | 1.6, 1.2, 1.3 s |
| 0.3 s | 1.2, 1.7, 1.7 s | 2.2, 2.0, 2.0 s | 1.5, 1.9, 2.0 s |
| 1 s | 1.6, 1.6, 1.7 s | 4.8, 3.7, 2.5 s | 1.7, 1.7, 1.7 s |
| 2.5 s | 1.8, 1.3, 1.3 s | 6.5, 5.0, 3.5 s | 1.9, 1.4, 1.5 s |

| Option | Verdict |
|---|---|
| A smaller multiple, or a faster decay | Not built. The starved clusters needed 15 stalls |
| **The timeout is at most its minimum plus the age of the last barrier that passed** | Chosen |

Barriers and renewals share one queue, so slowness does not explain a renewal that a much younger barrier has overtaken. While no barrier passes, that age
grows with the wait, and the adaptive timeout applies as before. The rule adds no constant.

**Tests.** Both cases of `LeaderReplacementTest.shortestLeaseOutlastsAFaultyLeaderJustAfterAPauseOfAMajority` failed without the fix. `StarvedServersTest` and `SlowDisksTest` pass unchanged.
With the fix, five real servers that shared one core with 40 busy loops stopped no task, in one run. The fault itself was not injected into real processes.
