# One probe in place of six causes

## Problem

On real machines, load alone replaced the leader in two of three setups, as `NETWORK_DELAY`, `PROCESSOR` and `SILENCE`. A follower on a starved host was excluded three times in 45 s,
and 50,000 workers on noisy virtual machines gave six elections and 20 exclusions in five minutes. [The health table](health-table.md) had six causes, each with its own weight, and three network modes that switched rules off.

To reproduce this, `Noise` gives five equal simulated servers the same disturbance at random times, so that no election or exclusion can help. It is also a fault of the random runs.

## Design

**The probe is computed, not sent.** A real request through the leader's thread was rejected on reading: it waits behind the load, so every saturated leader looks slow, and the fair queue lets it pass a throttled leader's backlog.
`Probe` is what such a request would lose *beyond the peer's own work*: the round trip less the lateness of both consensus threads, the replica thread's slowdown on 20 ms of work, and the log write.

**One score.** It integrates the probe's excess over `ProbeLimits`, which come from the quorum without that peer. A delay of 100 ms reaches the threshold in 100 ms, and one of 40 ms in 600 ms.
A probe that fails (loss, isolation, a stuck thread) counts as the largest excess. The old names remain as labels for operators.

**No modes.** Loss on every quorum and a long transfer are samples of one number, the pause of the links, which raises the limits and decays. A majority's pauses are remembered with a half-life of 30 s, and only if they recur.
While the table hears the leader, Raft's own timer does not run: it would elect after 300 ms whatever the table has learned.

**An exclusion must pay for itself.** Slowness must last 320 ms, and 0.1 ms for each worker that would move. That factor is an estimate. A relapse lasts 64 s at once; doubling from 2 s gave five exclusions in a minute, and this gives two.

## Results in the simulator

Elections and exclusions in ten seeds of 120 s each:

| Noise on every server | Before | After |
|---|---|---|
| Pauses of 10 to 100 ms, every 0.2 s | 1, 1 | 0, 0 |
| Pauses of 10 to 400 ms, every 0.5 s | 5, 0 | **10**, 1 |
| The same, every 3 s | 58, 1 | 27, 0 |
| Syncs of 10 to 400 ms, every 0.5 s | 139, 152 | 1, 4 |
| A fifth of the processor for up to 1 s, every 5 s | 36, 51 | 18, 23 |

The second row is worse because a first pause now predicts nothing; without that rule, three seeds had two elections instead of four. It is the price of replacing a stuck leader within 500 ms after one pause of a majority, instead of 3.4 s.
These clusters have four workers, so the last row's exclusions needed only 320 ms.

| | Before | After |
|---|---|---|
| `MinorityRun`, seeds 0 to 299, beyond a bound | 0 | 0 |
| 800 seeds with a lossy leader, beyond a bound | 2, up to 545 ms | 4: 415 ms, 535 ms, and two with a late second election |
| Elections in 100 runs with a sudden loss of 2, 5 and 10% on all links | 0, 1, 0 | 0, 2, 0 |
| An idle lossy leader beside a dead follower, 60 seeds: median and longest, ms | 730, 2,745 | 630, 1,330 |

Both tables precede the fix of N1011 below.

## What each rule gains

Each row removes one rule from a build that lacked the last changes of this file. Noise is three seeds of 120 s.

| Rule | Without it |
|---|---|
| The quorum's probe raises the limit | A uniform delay causes elections or exclusions (two tests) |
| The consensus threads' lateness does not count | A leader whose consensus thread is saturated is replaced |
| The others' longest recent write does not count | Slow syncs: 16 elections and 16 exclusions, against 0 and 2 |
| Pauses lengthen the time that a thread must be slow | Starved periods: 20 and 21, against 9 and 11 |
| A pause counts only if it recurs | A stuck leader stays for over 500 ms after a majority's pause |
| Common loss raises the limits | 73 elections in 40 runs at 5% |
| No loss is counted during a silence | A virtual machine's pause of 130 ms elects |
| Raft's timer follows the table | A usual pause of 400 ms elects |
| The backoff | Slowness that follows the leadership elects five times in the first second |
| Another voter's report shortens the timeout for silence | A dead leader stays for over 250 ms after two followers' return |
| The leader's silence counts for 320 ms more | 2 of 300 lossy leaders exceed their bound, against 0 |
| A majority's count is relayed | 5 of 60 idle lossy leaders stay for over 3 s, up to 21 s |
| A lossy voter campaigns last | 6 of 800 lossy leaders exceed their bound, against 3. We deleted it after 300 seeds showed nothing, and restored it |
| A follower's usual round trip does not count | A distant server is excluded |
| Twice the limit for 3 s after an own outage | One test, which models missed entries as a delay |
| No delay counts in a server's first 10 s | Nothing: the simulator has no cold code. Kept, unmeasured |

The cap on the leader's own write was not removed by itself. Deleted because they gained nothing: half the limit for a peer that was lossy, and a further factor on a lossy network.

## Large commands

The plan was to replicate them in chunks. **That was not built.** Chunks alone only move the queue into the socket or the bottleneck; probes pass them only if the sender limits the bytes in flight by their delay.
That is a second congestion controller on the path of every full entry, with a new message that 0.3.0 cannot read. Two servers already have two connections, so each report now takes both, in a field that 0.3.0 takes for a ping.

The simulator then passed `SaturatedLinkTest` without any mode. **Real TCP did not:** the bottleneck's own queue delayed the copies by 60 to 85 ms and dropped 5 to 12% of the segments.
Five servers with BBR and `tbf`, 30 clients, jobs of 250 kB for 20 s; elections in one run each:

| | 20 Mbit/s, queue of 50 ms | 8 Mbit/s, 50 ms | 8 Mbit/s, 400 ms |
|---|---|---|---|
| The former mode | 0 | 0 | 0 |
| The second connection alone | 5 | 3 | 3 |
| And the leader's report names its transfer, which counts as a pause | 2 | 1 | 2 |
| **The announcement precedes the entry, and counts as a pause** | 0 | 0 | 0 |

So the announcement stays, and serves followers of 0.3.0 too. Its age counts threefold, up to 300 ms, so on a fast link it changes nothing. The mode's other rules are gone: the catch-up time, the bound of 4 Mbit/s, the next term,
partial frames, and the exception in the stall timeout. CUBIC could not be selected on the test machine. N23 and N485 stay open.

## Real processes

`slow-leader --jobs mixed` at full size on 32 quiet cores, one run: the slowest start took **1,001 ms, against a target of 500** and 2,993 to 4,094 in 0.3.0, whose other code differs too.

| Fault | Elected after, ms | First decision, backlog | Excluded after a further |
|---|---|---|---|
| 100 ms of delay | 260 | 105, 92 | 1.2 s |
| A fifth of the processor | 437 | 21, 46 | 1.2 s |

The four slow starts that we read were submitted about 0.4 s *after* the first election, and their acknowledgements took 400 to 600 ms. The cause was not traced; a cold successor and the later exclusion are candidates.
The leader with a slow disk stayed. So did the last one, and we did not record whether that machine could drop packets. On a loaded machine at scale 0.05, an earlier build replaced it 621 ms after the loss began.

Beside three servers of 0.3.0, a delayed leader of either version was replaced within 0.5 s, and none without a fault. With syncs of 800 ms and the leader killed, writes resumed after 7.3 s (N701); N702's script had no election.

## Wrong guesses

- **Pauses may raise every limit.** On that loaded machine a delayed leader then stayed until it was silent. The setup of the full-size run leaves a usual pause of 103 ms too. Now pauses excuse only the thread and a silence.
- **Take only a peer's newest report.** On a link that reorders, that keeps the fast ones, and hid a delay of 0 to 100 ms. Only exact copies are dropped.
- **Detect loss as early as possible.** Within 160 ms, the followers elect a stuck voter before anyone knows that it is stuck.
- **N1011: the others' writes show what is usual.** While every disk stalled, a server that had received no entries seemed fast, and another was excluded. The observer's own write now counts too.

## A second look

**N1180: a server stayed excluded for 70 s after a disk stall of 6 s.** Any exclusion within 128 s of the last one counted as a relapse, which is meant for a server that is slow only while it serves.
Such a server seems healthy as soon as it is excluded. One that stays slow for 2 s beyond the move of its workers is slow without load too, so its recovery is real, and it now returns after 2 s.
The noise of starved periods caused 24 exclusions in ten seeds, against 25 before; that of slow syncs 2 in both.

**The ten elections under frequent pauses** all fall into the first 5 s of their runs, and none into the other 115 s. They are the cost of learning: until a majority has had two pauses each, a silent leader looks like a dead one.
Believing the first pause would halve them, and delay the replacement of a stuck leader as described above. That stays as it is.

## Limits

- The detector's classes fell only from 1,600 to about 1,570 lines. The gain is in rules: no mode, and one score for every cause.
- A leader whose whole process often pauses for under 160 ms stays, unless its replica thread is busy enough to show that.
- A leader whose uplink alone is narrow looks like one under load, until it loses packets or stalls.
- Beside a majority's repeated pauses of over 80 ms, a throttled thread is not found, and a dead leader is found after twice that pause.
- `large-fleet` and noisy real machines were not run again.
