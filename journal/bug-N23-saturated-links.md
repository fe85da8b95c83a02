# N23: submissions that saturated slow links let leases expire

**Found by.** An independent tester of consensus and storage (a model), on the unreleased 0.3.0.

**How it showed.** Five servers could each send 20 Mbit/s, and 150 clients submitted jobs of 250 KiB for 60 s. Tasks with a lease of
10 s stopped.

**Cause.** Each server forwarded megabytes of commands at once, and sent them again every second and after each election. Heartbeats
and renewals waited behind them.

**Fix.** Commands of 16 KiB or more pass a congestion window. It starts at 256 KiB or one command, grows with each that is answered
within 250 ms, and otherwise halves. They are sent again after 2 s. One that gets no room within 3 s is never sent, and is refused.

| The tester's reproduction, two runs each | Tasks stopped | Longest time without a small write | Jobs saved | Terms |
|---|---|---|---|---|
| Before, by the tester | 4 and 3 | 12.3 and 12.6 s | 34 and 44 | 31 and 24 |
| After | 0 and 0 | 4.1 and 4.8 s | 109 and 96 | 38 and 37 |

The elections remain. At that rate the leader needs 400 ms to send one such job to four followers, who suspect it after 160 ms.

**Tests.** `LargeCommandTest` shows the fix. `SaturatedLinkTest.largeJobsOnSlowLinksCauseNoElection` shows the elections, and is expected
to fail. With 40 jobs of 250 KB in 4 s on simulated uplinks of 20 Mbit/s, 8 of 12 seeds had one election and the others none, which is far
fewer than on real processes. The test therefore tries those 12 seeds. With small jobs or with 1 Gbit/s, seed 1 has no election.

**Cost.** While commits take over 250 ms, a server forwards only 256 KiB of large commands at a time. The effect on the benchmarks was
not measured.
