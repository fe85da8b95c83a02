# N413: on links with a long round trip, large jobs committed one at a time

**Found by** an independent tester of the fixes (a model), on the unreleased 0.3.0. The fix of [N271](bug-N271-short-lease-on-saturated-links.md) caused it.

**How it showed.** Three servers had a round trip of 140 ms and no limit of bandwidth. 32 clients submitted jobs of 18 KiB for 20 s, and some were refused.

**Cause.** `CommandRounds` derived the links' rate from the whole duration of a commit. From 125 ms on, that rate allowed one large command in flight, so the leader never measured a higher one.

**Fix.** The rate excludes the latency, which `CommitLatency` estimates from entries that no large command precedes in flight. The estimate is the minimum over two intervals, and at most 500 ms.
A continuous load has no such entries. While its commits take 125 ms or more, large commands therefore wait about every 2 s for one entry, which may be empty. A commit is now timed from its proposal, not its decision.

**Failed attempt.** At first an interval always lasted 2 s. The tester's script, which raises the latency of an idle cluster, still got four refusals. After a gap, two consecutive samples now replace the estimate.

| The tester's script, on real processes | Jobs saved | Other responses | Median |
|---|---|---|---|
| Before the fix of N271, by the tester, two runs | 855 and 891 | 0 | 0.7 s |
| Before this fix, by the tester | 159 | 24 | 4.1 s |
| After, one run | 786 | 0 | 0.87 s |

The script of N271 had no election and no stopped task at 20, 10 and 8 Mbit/s, in one run each. At 6 Mbit/s, where one job takes 1.4 s, it had one election in two of four runs, and one of those
stopped the task with a lease of 5 s. Without this fix, on the same loaded machine, three of three runs had one election, and none stopped a task. That belongs to the open part of N271.

**Tests.** Three of the four cases of `LongRoundTripTest` failed before the fix. `CommitLatencyTest` and `CommandRoundsTest.largeCommandsWaitForALatencyProbeAndSmallOnesDoNot` test the new rules. Slow disks were not tested.

**Cost.** While commits take 125 ms or more, large commands pause for about one round trip every 2 s. With jobs of 18 KiB, the only size measured for this fix, the table shows about 10% fewer jobs than before the fix of N271.
With jobs of 200 KiB, a later tester measured about 90% fewer than with 0.2.0, and most submissions were refused ([N485](bug-N485-large-jobs-on-long-links.md)). If the latency rises under load, large commands commit singly
for about 4 s. With a latency of 625 ms or more they always do.
