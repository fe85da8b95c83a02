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

## The elections

They remained after that fix. At that rate the leader needs 400 ms to send one such job to four followers, who suspected it after 160 ms, and
each successor too. The script of the first tester was lost, and was rebuilt from this file.

- The leader announces a `LargeTransfer` before it proposes 48 KiB or more of large commands. Servers then count arriving bytes as contact, wait at
  least 480 ms, and disregard delay and loss on all links. Disk, processor and the stall detector still count.
- The transfer lasts as long again after the last commit, up to 15 s. With at most 1 s, the slowest followers' backlog caused one election in two runs.
- It also lasts 3 s into the next term, because a successor first replicates what its predecessor was sending.
- The leader has one large command of a flow in flight, unless the last one committed within 500 ms. Without this and the previous rule, 10 Mbit/s had 13 elections.
- The transfer excuses only the delay that it would have at 4 Mbit/s. An independent tester of the fix (a model) saw a leader whose uplink alone had 1 Mbit/s
  stay for 2 to 6 s, and once for 17.5 s, instead of 0.2 to 0.7 s. In three trials each, this rule shortened that from 1.9 to 2.1 s to 1.1 to 1.7 s. With it, each row below was run once more, and none had an election.

| Five servers, uplinks limited with `tc`; one run each | Elections before | After |
|---|---|---|
| 150 clients, jobs of 250 KiB for 40 s, 20 Mbit/s | 45, with 53 jobs saved | 0, with 93 |
| The same at 10 Mbit/s | Not run | 3 |
| The shipped client, 1,000 jobs of 50 kB, 50 Mbit/s | 3 | 0 |
| The same at 10 Mbit/s | Not run | 0 |

No task with a lease of 10 s stopped in the runs after the fix. In the three elections of the table, a majority's requests had waited for 2 s, after
which the leader must be replaced.

The fix of [N271](bug-N271-short-lease-on-saturated-links.md) replaced the rule of 500 ms, and removed those elections: 30 clients caused none at 10, 8 and 6 Mbit/s.

[The probe](one-probe.md#large-commands) has since replaced these rules with one: a long transfer counts as a pause of the links.

## What stays open

A single job whose copies need about 2 s or more on the leader's uplink, such as 250 KiB at 4 Mbit/s with five servers, still gets the leader replaced. Every request waits behind its entry,
and a leader that applies none for 2 s must be replaced. A fix has to spread one command over several entries. That changes the log's format and the atomicity of a decision, and was not attempted.
`SaturatedLinkTest.jobWhoseReplicationTakesThreeSecondsCausesNoElection` is expected to fail.

**Tests.** `LargeCommandTest` shows the first fix, and `SaturatedLinkTest.largeJobsOnSlowLinksCauseNoElection` the second. `LargeTransferTest` shows the bound. The simulator
delivers whole frames, and reports arriving bytes only in the tests of N271.

**Cost.** While commits take over 250 ms, a server forwards only 256 KiB of large commands at a time. During a transfer a silent leader is found
after 480 ms instead of 160. A leader whose link alone is slow, but has 4 Mbit/s or more, stays for as long as large commands keep it busy, unless it stalls. The effect on the benchmarks was
not measured.
