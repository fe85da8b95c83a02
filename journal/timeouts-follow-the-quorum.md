# Timeouts that follow the quorum (N701, N702, N90)

## Problem

Three scripts of an independent test (by a model) run five real servers and four tasks with the default lease. In each, the whole cluster is slow and no server is faulty.

| Trigger | 0.3.0 | Now |
|---|---|---|
| Each sync takes 800 ms, and the leader is killed (N701) | No leader for 36 s; all tasks stop | One term; no write for 7.2 and 7.3 s, or 6.6 s after SIGTERM; no task stops |
| Each sync takes 250 ms, and a token is created ([N702](bug-N702-token-file-on-the-replica-thread.md)) | Four elections | None, also with 800 ms |
| The servers share one core with 40 busy loops (N90) | Tasks stop after 18 s | [See below](#starvation-took-three-attempts) |

Each rule compared a leader with a constant, or with idle followers, and each replacement cost more than it gained.

## Design

Every server reports its commit time (a round trip to a quorum and its own log write), the longest recent pause of its consensus thread, and that of its replica thread.
`QuorumDelays` reduces these to three numbers, which halve every 3 s. `AdaptiveTimeouts` makes each timeout the larger of its constant and a multiple of one of them.

- **A maximum, not a sum.** A healthy cluster keeps its constants, so the bounds of `MinorityRun` did not move.
- **The commit time is that of the fastest quorum; a pause counts if a majority has had it.** We first used the fastest quorum for both. Then two followers that had just been paused lengthened
  the timeouts of a leader that lost the other two, and `outageOfTwoFollowersDoesNotHideThatTheLeaderHearsNoOne` failed.
- **A sample counts as at most 2 s.** After an outage of a majority, detection is slower for some seconds. That is the price.

| Option | Verdict |
|---|---|
| The consensus core times its own writes | Not built. A candidate with a fast disk would abandon an election whose voters are slow |
| Raise the constants | Not built. It slows every failover, and only moves the limit |
| Each follower probes the leader's service | Built later; see [one probe](one-probe.md) |

## Elections

A voter that had granted a pre-vote waited 150 ms for the candidate, which sends nothing until its own vote is durable. So on slow disks every voter campaigned, and each term's writes queued before the next.
That wait is now five commit times, and an election or a transfer gets ten. A leader's stall timeout starts when it is known, not when its term began.

The wait's minimum fell from 150 to 60 ms, and a voter now waits once for each candidate instead of once in all. A seed of `MinorityRun` had shown the need: beside a stuck leader nothing is written,
so a follower's slow disk is unknown when it campaigns, and writes waited 565 ms. With a wait for each candidate, votes of 150 ms that nothing has announced still elect in one term.

A failover takes about nine syncs: up to two appends in progress, two for the candidate's vote, two for the voters', and the new leader's first entries. We considered fewer:

| Option | Saves | Why not |
|---|---|---|
| Request votes while the candidate's own is being written | 2 | A candidate with a stalled disk would collect the votes and block the term. Now it disturbs no one |
| Write the vote in place, in two alternating slots | 2 | A new format for `metadata`, and new cases for torn writes |

The target of 1 s and 12 syncs is met without them.

## One backoff

Four counters said "the successor is no better", with different resets: in `SuccessorTolerance`, two in `LeaderStallDetector`, and one in `LeaderFitness`. One passed barrier reset one of them.
`LeaderReplacementBackoff` counts the leaders in a row that were replaced under suspicion, and resets after 4 s without any. The stall timeout no longer has a step of 4 s.

It first took a leader as suspect by the reports of servers in service. The new leader then missed one replacement, because a former leader was excluded, and handed over after 2 s instead of 8.

## Starvation took three attempts

The machine had a load average of 110 to 200 on 32 cores, so these runs were harsher than the script alone, and differed from each other.

| Change | Runs of 90 s with 40 loops in which tasks stopped | With 70 loops |
|---|---|---|
| None | 1 of 1 | |
| Adaptive timeouts and one backoff | 1 of 3, without any election | 1 of 1, without any election |
| The age limit of renewals follows too | 1 of 2, after a leader was replaced as stalled | 1 of 1, likewise |
| Barriers do not expire first, and a request may wait 15 stalls instead of 6 | 0 of 2, and no election | 0 of 1, and no election |

**We had assumed that elections were the whole cause.** A temporary log showed a leader that committed throughout, and ignored every renewal, because each carried a timestamp that was 6 to 11 s old. The [limit of 4 s](delayed-messages.md)
protects a client that has given up. For a renewal it only keeps a dead worker from seeming alive, so there it can grow. Using the adaptive timeout directly failed `renewalThatWaitedWhileTheLogStoodStillIsNotRecorded`:
one pause of 5 s revived an old renewal. `RenewalTimeout` therefore grows no faster than time passes. Copies of a renewal are also sent less often, because they filled the leader's queue.

A barrier that took over 5 s expired, so no barrier ever passed, and any stall timeout ended in an election. The last two changes were not measured apart on real processes; `serversServeWithARoundTripOfThreeSeconds` fails without the first.

A starved leader reports a larger slowdown than idle followers. We first let a follower's late timers count as a slowdown, at 20 ms for each unit. That hid a leader whose machine paused for 70 ms in `OverloadTest`.
Now the slowdown does not count once a majority's timers are over 80 ms late.

**What failed.** We tried to delete the exception for large transfers from the stall timeout, as the commit time should cover it. Three cases of `SaturatedLinkTest` failed, so it stays.

## Limits

- A user's command still expires after 5 s. The starved runs acknowledged no write for up to 16 s, and for 36 s with 70 loops.
- Leaders that each stall for seconds beside healthy followers still look like a faulty minority, so [a lease of 10 s can lapse](bug-N90-leases-under-saturation.md).
- A failover of nine syncs must fit into the lease. That was tested up to 800 ms.
- Servers of 0.3.0 report no pauses and keep their own timeouts, so the gain needs an upgraded majority.
- `large-fleet` was not run again.

**Tests.** `SlowDisksTest`, in which the simulated disk charges each sync, and `StarvedServersTest`. Without the changes, 10 of the first's 11 cases failed, and every new case of the second.
