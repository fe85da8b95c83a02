# N485: on links with a long round trip, jobs of 64 KiB and more commit at a low rate (partly fixed)

**Found by** an independent tester of the fixes (a model), on real processes of the unreleased 0.3.0. The fixes of [N23](bug-N23-saturated-links.md) and [N271](bug-N271-short-lease-on-saturated-links.md) caused it.
The fix of [N413](bug-N413-latency-taken-for-transfer.md) was measured only with jobs of 18 KiB.

**How it showed.** Three servers had no limit of bandwidth, and 32 clients submitted jobs for 20 s. There was no election. The tester's figures:

| Build | Round trip | Job size | Jobs saved | Responses 429 or 503 |
|---|---|---|---|---|
| 0.2.0 | 140 ms | 200 KiB | 666 | 0 |
| Before the fix of N413 | 140 ms | 200 KiB | 59 | 294 |
| After it, two runs | 140 ms | 200 KiB | 71 and 66 | 287 and 290 |
| After it | 140 ms | 64 KiB | 202 | 10 |
| After it | 140 ms | 18 KiB | 774 | 0 |
| After it | 70 ms | 200 KiB | 392 | 56 |
| After it | 2 ms | 200 KiB | 1,072 | 0 |

The first two rows and the second run of the third ran at the same time, so the machine's load does not explain their difference.

**Causes.** A trace of the leader's commits on real processes showed three.

1. The forwarding server halved its window whenever a command took 250 ms to complete. Completion needs two round trips, so the window stayed at one job.
2. The leader allowed 256 KiB in flight whatever the latency, which is two jobs for each round trip.
3. After one slow commit, the leader timed each later command only once it had released the one before. Each then looked slow too, and waited for two more round trips.

**Fix.**

1. The window measures the time until the leader's decision. A slow decision closes it to the bytes in flight. It grows only to twice those bytes, so that a light load on a slow link cannot open it for a burst.
2. Above a latency of 32 ms the leader's limit grows in proportion. The rate of the whole last commit bounds it, so an overestimate of the latency cannot flood a slow link.
3. The leader times every command at its commit.

| The tester's script, 140 ms; jobs saved (responses 429 or 503) | 200 KiB | 64 KiB | 18 KiB |
|---|---|---|---|
| Before, one run | 51 (265) | Not run | Not run |
| After | 324 (119) and 257 (142) | 751 (0) | 1,235 (0) |
| 0.2.0, at the same time as the last run | 693 (0) | 1,140 (0) | 1,426 (0) |

The machine's load average was 50 to 135. A first version, without the third rule and with a window that still halved, saved 113 and 192 jobs of 200 KiB.

**N271 did not return.** Its script had no election and no stopped task at 20 and 8 Mbit/s, in one run each. `SaturatedLinkTest` passes unchanged.
With leases of 5 s, 12 simulator seeds had no election or stop at 6, 8, 14 and 30 Mbit/s. At 5 Mbit/s one lost a lease, as before.

**Tests.** These failed without the fix: `LongRoundTripTest.veryLargeJobsCommitOnLinksWithALongRoundTrip` and `burstOfVeryLargeJobsAtOneServerCommitsOnLinksWithALongRoundTrip`,
`CommandRoundsTest.largeCommandsThatCommitTogetherWaitForTheFollowersOnce`, and `CongestionWindowTest`.

**What stays open.** Both windows start at one command, and close again after a slow commit. A burst therefore needs several round trips, and some of its requests are refused meanwhile.
`LongRoundTripTest.largeBurstOfVeryLargeJobsCommitsOnLinksWithALongRoundTrip` is expected to fail: 17 of 48 jobs apply within 2 s. Version 0.2.0 had no window, and stopped healthy tasks on slow links.
That is worse than a refusal, which a client can repeat, so the windows stay.

**Cost.** With a latency of 150 ms, about 1.2 MiB can be in flight instead of 256 KiB. If such a link suddenly becomes slow, renewals wait behind those bytes once. That was not measured, and neither were the benchmarks.
