# N271: a lease of 5 s brings back elections on saturated links, and can lapse (fixed while the servers are healthy)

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
The change was discarded.

**Further causes.** A trace of the leader's large commands showed why renewals waited for so long. The jobs of the simulator's rows above repeat their chunks, so each entry had only 60 kB.

1. One commit within 500 ms opened the whole window of 256 KiB. The next commits took over 1 s, so the window kept closing and opening.
2. The leader decided the next large command as soon as a quorum held the last. The commit index of the renewals that had waited behind one then waited behind the other.
3. Each flow could have one large command in flight, however slow the links were.

**Fix.**

1. The window is what the last commit's rate sends in 250 ms, and at least one command.
2. After a commit of 160 ms or more, the next large command waits until the followers have applied what was proposed meanwhile, for at most twice the commit's time. Once that time was too short: the simulator's uplink sends the copies in turn.
3. Unless the window is fully open, it applies to all flows together. Small commands of other flows pass.
4. During a transfer, the stall timeout is 1 s only if the leader has ignored renewals, or a later read barrier has overtaken them. No transfer explains those, and the failed attempt had excused them too.

| Simulator, 12 seeds, 40 tasks with leases of 5 s, 100 entries of 250 kB | Elections before, after | Restarted tasks before, after |
|---|---|---|
| 8 Mbit/s | 46, 0 | 582, 0 |
| 14 Mbit/s | 45, 0 | 81, 0 |
| 14 Mbit/s; the leader drops renewals | 36, 13 | 307, 0 |
| 14 Mbit/s; the leader ignores renewals and a follower drops them | 39, 23 | 373, 21 |

The tester's script had no election and no stopped task at 20, 10, 8 and 6 Mbit/s, in one run each with the final code. Later runs at 6 Mbit/s had elections;
see [N413](bug-N413-latency-taken-for-transfer.md), which rule 1 caused.

**Tests.** In `SaturatedLinkTest`, `shortestLeaseOutlastsLargeJobsOnSlowLinks`, `shortestLeaseCausesNoElectionOnSaturatedLinks` and `shortestLeaseOutlastsALeaderThatDropsRenewalsOnSaturatedLinks` failed before the fix.
`CommandRoundsTest` has one test for each of the first three rules.

**Still open.** A task with a lease of 5 s gets its stop signal 2.4 to 4.2 s after a fault begins, and each step of a failover waits for one large entry. That time is too short in the last row, and
for healthy servers at 5 Mbit/s (3 of 12 seeds). `SaturatedLinkTest.shortestLeaseOutlastsAFaultyMinorityOnSaturatedLinks` is expected to fail. [N23](bug-N23-saturated-links.md#what-stays-open) says what a fix needs.

**Cost.** Saturated links idle briefly between large commands: the first two rows saved 136 and 235 jobs instead of 152 and 268. On slow links, a token's large command waits for those of other tokens.
The benchmarks were not run again.

**The rest** went with [promises](lease-promises.md). `SaturatedLinkTest.shortestLeaseOutlastsAFaultyMinorityOnSaturatedLinks` lost a lease in two of three seeds, and now in none of its 24.
