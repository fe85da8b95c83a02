# N485: on links with a long round trip, jobs of 64 KiB and more commit at a low rate (open)

**Found by** an independent tester of the fixes (a model), on real processes of the unreleased 0.3.0. It is a cost of the fix of [N271](bug-N271-short-lease-on-saturated-links.md).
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

**Cause.** The tester inferred it, without instrumentation: `CommandRounds` limits the bytes in flight to 256 KiB, which allows about two jobs of 200 KiB for each round trip.
The measured rate is lower still, about one job for each two round trips.

**Fix.** None was attempted.

**Test.** `LongRoundTripTest.veryLargeJobsCommitOnLinksWithALongRoundTrip` is expected to fail. It submits 100 jobs of 200 KiB in 5 s with a round trip of 140 ms, and only 67 are applied
2 s later. `veryLargeJobsCommitOnLinksWithAShortRoundTrip` passes with the same load and a round trip of 2 ms.

**Cost.** None, since nothing was fixed.
