# N271: a lease of 5 s brings back elections on saturated links, and can lapse (open)

**Found by** an independent tester of the fixes (a model), on the unreleased 0.3.0.

**How it showed.** Five healthy servers had limited uplinks, and 30 clients submitted jobs of 250 KiB for 30 s. Tasks with leases of 10 s and 20 s never stopped.

| Mbit/s; real processes, by the tester | Elections with a task whose lease is 5 s | That task stopped | Elections without it |
|---|---|---|---|
| 20 | 5, 5 | 0 of 2 | 0, 0 |
| 10 | 8, 7, 7 | 1 of 3 | 0 |
| 8 | 7, 7 | 1 of 2 | 0, 4 |

The simulator shows it at 8 Mbit/s, with 40 workers and 40 such jobs. With leases of 5 s, six seeds had 28 elections, and four of them lost a lease.
With leases of 10 s they had 11 elections and lost none. At 20 Mbit/s the simulator has no election with either lease.

**Cause.** The fix of [L7](bug-L7-short-lease-lapses.md) halves the timeout of `LeaderStallDetector` to 1 s while any task has a lease below 10 s. The detector disregards
the large transfers of [N23](bug-N23-saturated-links.md), so it takes requests that wait behind large commands for a stalled leader.

**Failed attempt.** The detector kept the timeout of 2 s while `PeerMonitor` found the links saturated. The rows sum six simulator seeds, unless noted, with leases of 5 s:

| Load | Without the change | With it |
|---|---|---|
| 10 Mbit/s, 40 large jobs, one worker (eight seeds) | 32 elections | 18 elections |
| 12 Mbit/s, 150 large jobs, one worker | 14 elections | 15 elections |
| 14 Mbit/s, 100 large jobs, 40 workers; the leader ignores renewals and a follower drops them | 12 tasks restarted, in four seeds | 42 tasks restarted, in all six |

It removed only some elections, and it partly undid the fix of L7: a leader that is stalled during a transfer stays for longer than a lease of 5 s allows.
The change was discarded, and was not run on real processes. A fix probably has to keep renewals from waiting behind large commands, which was not tried.

**Test.** `SaturatedLinkTest.shortestLeaseOutlastsLargeJobsOnSlowLinks` is expected to fail. It checks the leases, not the number of elections.

**Workaround.** Use leases of 10 s or more, or submit large jobs more slowly.
