# Real machines

## Problem

On one machine all servers share a clock, a disk cache and loopback, so no run there loses an unsynced write or pays for
a round trip. And one `chaos` run takes three minutes, so rare failures need many machines at once.
[docs/performance.md](../docs/performance.md#on-many-machines) has the method. The next section is about version 0.3.0. Every run after it predates the consensus core of version 0.2.0.

## Ten machines, from 0.2.0 to 0.3.0

### Method

Four sets of ten machines, A to D, ran at once, each with five servers, a replayer and four fleet hosts. Sets differ by more than most
changes gain: the wave's p50 was about 10 ms on C and 14 on D. So figures compare only within a set, and even there the leader's
machine decides: two waves on C, of nearly the same code, had p99 51 and 37. Unless a row says otherwise it is **one run**, and a difference below a third is noise.
Times are in ms, as p50/p99/max where there are three.

A run with its setup takes two minutes, and training a build's cache one more. So `--duration` extends the wave over several faults,
and `external_faults` reports each. That also shows what single faults hide: each fault meets a cluster that the previous one has just left.

The machines have no `netem`. A program on a TUN device delays or drops a server's outgoing packets, and nftables drops the incoming ones. With it,
0.2.0 gave maxima of 587, 758, 2,530 and 3,357 for the first four faults below, against 534, 828, 3,422 and 3,753 measured
earlier with faults from outside the machines. Workers and the client come from the benchmark's build, so servers of 0.2.0 ran with those of
`855cae36` or shortly before, which predate the changes below.

### Each change under faults

The wave's maximum. The faults lasted 12 to 15 s. "Cut off" is the leader and a follower, from everyone; "split" is the same, from the other servers only.

| Build | Set | Power loss | Delay | Loss | Cut off | Split |
|---|---|---|---|---|---|---|
| 0.2.0 | D | 587 | 758 | 2,530 | 3,357 | 7,307 |
| `855cae36`, before the changes | C | 528 | 756 | 3,181 | 3,947 | 6,535 |
| The health table and the pre-vote on the first silence | B | 489 | 416 | 92 | 428 | 7,077 |
| and stalled links count as lossy | B | 462 | 388 | 227 | 3,579 | 6,542 |
| and three gateways, which all send (`36be88fe`) | D | 597 | 404 | 117 | 1,676 | 5,506 |
| The same, but standbys send only a version (not kept) | D | 1,263 | 895 | 564 | 1,593 | 6,023 |
| All send, with the new client and the new leader's backlog first (`738eb98b`) | A | 415 | 446 | 2,142 | 400 | 4,295 |

- The health table removed the faults that the servers themselves had not noticed: the lossy leader is now replaced. The 428 of its first run was probably luck in
  which two servers were cut off, since workers still had two gateways.
- With three gateways the 1,676 of "cut off" was the client's: the slowest acknowledgement was 1,682. With the new client it was 364.
- "Split" follows "cut off" by 12 s, and its slowest starts were on a few workers whose changes had been acknowledged within 50 ms. So those workers
  evidently had not yet replaced the connections that the previous fault had cost them.
- Two faulty followers, with the new client and two gateways (B): 627 delayed, 2,435 lossy and 3,550 cut off, although no acknowledgement
  took over 114. With three gateways (`738eb98b`, D): 158, 149 and 166.

### Each change under load

| Change | Set | Workload | Before | After |
|---|---|---|---|---|
| From 0.2.0 to `96bcddb4`, with no work on speed (profiled) | A | `throughput`, changes/s | 4,632 | 5,685 |
| The client's send window and retry budget | A | `throughput`, changes/s; retries | 5,685; 518,697 | 6,442; 14,153 |
| The same, with its shorter pipeline, on later servers | D | `throughput` for 30 s | 4,819; 305,473 | 5,708; 5,067 |
| Fewer cache misses, and entries encoded beside the leader's thread | A | `throughput` | 5,685 | 8,260 |
| The same | B | `mixed-wave` | 46/190/362 | 38/165/432 |
| Planning on the follower that takes the change | C | `wave` | 10.0/36/100 | 8.7/32/70 |
| A young generation of 1 GiB (not kept) | C | `wave` | 9.9/37/106 | 9.6/58/132, with pauses of 52 to 77 at the median |
| ZGC, with a cache trained under it (not kept) | C | `wave` | 9.9/37/106 | 10.3/161/439 |
| No rehearsal of changes in the warm-up (not kept) | B | The leader is killed: max; serving | 261; 4.8 s | 414; 6.0 s |
| One share of the leader for each flow | B, then C | `wave --with flood` | 1,056/12,792/35,306 | 27/116/426 |
| Instead, 16 write permits for the flood (an experiment) | B | `wave --with flood` | 1,056/12,792/35,306 | 19/97/319, with a third of the flood's writes of the row above |

In every profile of `throughput` and `mixed-wave` the leader's replica thread used 66 to 85% of a core, and its collector about 40% more. At three times the rate,
`mixed-wave` saturated at 2,212 changes/s before the changes (B). The first three runs of `flood` had medians of 3 to 9 s and are void: see below.

### What the runs found

- **Healthy tasks stopped, with no fault.** While the setup started 250,000 tasks with large specs, leases expired: 1,603 tasks in `large-specs` at `72a09bc9`, and 599 in
  `mixed-wave` at `738eb98b`. In both, the reported worker's tasks stopped 16.4 s after its first one had started, so it got no grant during the whole burst. The first guess was
  the fleet hosts, which ran 2,000 workers on two threads; but only some 20 to 50 workers were affected.
- **A false violation.** `mixed-wave` reported 4 `unexpected_task`, and 3,267 when overloaded. In the three that were traced, each was an extra task of a job that was purged and submitted again
  within 100 ms. Versions start again after a purge, and the checker took the new job's state of the same version. It now matches the revision too (`5315a1d6`).
- **`flood` measured the replayer.** Its 3,900 connections of the JDK's HTTP client took all eight cores for their handshakes, and stalled the wave's client in the same process (`069a22bf`).
- **A fault that was not in force.** The first run with delay and loss showed no effect of either on 0.2.0. The TUN device was down. Only the known figures of that version exposed it, so run a fault
  on a build that it must hurt before trusting a good result.

### Later runs, with faults from outside the machines

Five more sets, one run each. The network between the machines caused the faults, and a power loss dropped unsynced writes. Ten pings a second from the replayer and from
one server showed that each fault was in force, and the logs that it hit the leader. None of the runs that finished had a violation. The maximum of each fault:

| Build | Workload | Power loss | Delay | Loss | Cut off | Split | Serving after the restart |
|---|---|---|---|---|---|---|---|
| `681e731a` | `wave` | 468 | 487 | 170 | 498 | 596 | 3.7 s |
| `ee8a2784` | `wave` | 375 | 437 | 1,091 | 462 | 510 | 5.4 s |
| `ee8a2784` | `mixed-wave` | 3,895 | 7,121 | 314 | 1,411 | 1,026 | 9.5 s |

- **Split.** It again followed "cut off" by 12 s, and fell from 4,295 to under 600 now that workers replace lost connections within that time (`8a33957b`).
- **Loss still has an outlier.** The three slowest starts were of one change, scheduled in the fault's first second and acknowledged after 38 ms. They started at the same moment through three
  different gateways, so the wait was probably before the placement and not on the path to the workers. [Late evaluations](late-evaluations.md) has the likely cause.
- **`mixed-wave` has little spare capacity.** Under the delay its median was 910, and acknowledgements were as slow as starts. The leader changed once more just after that fault had ended.
- **No lease expired in a setup** of `mixed-wave` (twice) or `large-specs` (once), since grants no longer wait behind launches (`08efd8e3`).
- **Overlaps in the simulated fleet.** Two earlier runs with expired leases also had `slot_overlap`. A simulated worker ends its tasks on a thread that it shares with hundreds of agents, and
  `SimulatedRuntime.armWatchdog` does nothing, so a thread that is later than the lease's margin records a late stop. A real supervisor is a process apart from its agent, and arms a kill timer.
  That fits an artifact of the fleet, but the overlaps did not recur, so it is unproven. The checker still reports them.
- **`all --weight 20` finishes**, without an unrequested election or an unexplained stop, against 8 and 332 at `738eb98b`. The probe's p99 fell from 26 to 6.9 s, and the replayer's own send delay had a p99 of 6.8 s.
  A profiled run at `681e731a` replaced its leader as a slow processor, and was ended before it had a result: `large-jobs` alone takes about three minutes.
- **A Flight Recorder flag at the start disables the trained cache**, so profiled runs do not compare with others.

## Earlier runs

These ran on older code. Their records are lost, and only these notes remain.

- Power loss of all five servers, three times: 0 violations, and service after 7.9 to 12.9 s. The load is not recorded.
- 50 `chaos` seeds: 10 failures, then 1 after a fix to preemption; that one was the checker's error. Seeds 7011 and 7031
  lost leases.
- The wave on 50 machines: p50 20 and p99 233 ms with round trips of 3 ms; 45 and 653 ms with 10 ms. No elections.
- A restarted server took 37 s to serve.

## The wave on 50 and 1,000 machines

Times are in ms. Each row is a single run of the full-size wave, on empty servers, with TLS on every connection.

### On 1,000 machines

At commit `5bbb223`, the leader lost power 24 s into the wave, and was started again 20 s later.

| Figure | Value |
|---|---|
| Violations, tasks never started, healthy tasks stopped, failed requests | 0, 0, 0, 0 |
| History checked | 190,000 requests and 711,759 tasks |
| Changes and placements a second | 1,986 and 7,642 |
| Start latency: p50, p99, max | 43, 817, 2,518 |
| Worst 5 s window, p99 | 1,204 |
| Read latency: p50, p99, max | 38, 203, 801 |
| Elections | 1 |
| The restarted server served after | 6.9 s |
| Clock error bound | 3.7 |

The median of each second was about 60 ms under the first leader, and about 28 ms under the second. The run misses
the latency targets of one machine, 25 ms at p99 and at most 1 s when the leader fails.

### On 50 machines

None of these runs had a violation, a task that never started, an expired lease or a failed request. The clock error
bound was 2.0 to 4.4 ms.

| Conditions | Commit | Start p50 | p99 | max | Read p99 | Elections |
|---|---|---|---|---|---|---|
| 2.5 ms between servers, the least available | `94bda73` | 18 | 204 | 674 | 57 | 0 |
| The same on other machines | `74de418` | 25 | 260 | 1,349 | 62 | 0 |
| 11.4 ms between servers | `94bda73` | 47 | 670 | 2,772 | 98 | 0 |
| 1% packet loss on every link of the servers | `94bda73` | 23 | 300 | 1,221 | 67 | 0 |
| A slow disk on a follower, then on the leader, 18 s each \* | `94bda73` | 34 | 438 | 1,561 | 86 | 0 |
| The leader and a follower are partitioned from the other three for 20 s \* | `94bda73` | 68 | 1,954 | 6,213 | 573 | 1 |
| The same on other machines | `74de418` | 28 | 509 | 6,203 | 140 | 1 |
| The leader loses power for 20 s \* | `94bda73` | 37 | 638 | 2,283 | 149 | 1 |
| The leader's machine is destroyed, and replaced 49 s later (100 s run) \* | `94bda73` | 35 | 470 | 1,603 | 134 | 1 |

\* One server's machine was up to twice as slow as the others, and the median was as high as 45 ms before any fault.
The partition made that server part of the only quorum.

The replacement of the destroyed server served 6.7 s after its start. The 6.2 s of a partition are probably those of the
workers whose two gateways are both in the minority: they wait for two overdue grants before they connect elsewhere.

#### Where the time goes

A change needs the client's round trip, and two between servers: half to reach the leader, one to commit, and half
for the commit notice. Inside the servers it takes 2.6 round trips of 11.4 ms, or about 4 of 2.5 ms.

The tail comes from the workload. The client sends one job's changes in order, and the busiest rank gets 160 a second,
so they queue whenever an acknowledgement takes more than 6 ms. Reads wait for no other request, and their p99 is a
quarter to a seventh of the starts' in the runs without faults.

### Settings

The servers at `94bda73` had no trained cache, and those at `74de418` had it without
`conf/trained-server.options`. The runs of 100 s use the trace of `quorum-loss`, without its faults. The fleets
ran with `-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx2g` in place of `conf/fleet.options`, because they have one
core; those of the power losses had four, and the default flags.
Among 1,000 machines, each fleet host also sent a packet to each server every 10 s, to keep idle tunnels open.

## Chaos

Rounds of 50 runs, at scale 0.05 on 4 vCPUs each. Each repeated the failures of the preceding round, and filled up with new
seeds; the first four and the seventh repeated all earlier failures, and the last five of them. Nine more seeds, 7179 to 7187, passed at `65e6fae`.

| Commit | New seeds | Passed | Failed |
|---|---|---|---|
| `e1b8ca1` | 7001 to 7050 | 46 | 7019, 7025, 7035, 7049 |
| `58a620b` | 7051 to 7094 | 48 | 7085, 7094 |
| `27afe87` | 7095 to 7136 | 49 | 7035 |
| `b150ea2` | 7137 to 7178 | 47 | 7151, 7160, 7178 |
| `55f11b9` | 7201 to 7247 | 47 | 7206, 7234, 7247 |
| `e625056` | 7248 to 7294 | 50 | |
| `f2f00f7` | 7295 to 7330 | 49 | 7298 |
| `2cd6fa2` | 7331 to 7379 | 49 | 7354 |
| `63e75b7` | 7380 to 7424 | 50 | |

Two smaller rounds followed. At `f2f84ef`, 29 of the seeds 7425 to 7454 passed, and 7442 gave no result: the benchmark's fault injection
proposed a bad record after its leadership had ended, which crashed that server (fixed in `0b6f009`). At `55ea792`, 7442 and 7455 to 7465 all passed.

Each seed ran on its own machine, without the trained cache. Five servers, the fleet and the replayer saturate such a machine, and
overlapping faults often leave no quorum for 20 s or more. A seed fixes the faults and not the timing, so one round does not exclude a rare failure.

### Leases lost by workers without a standby

7025, 7035 (twice) and 7085 had one shape. A worker's gateway failed, the worker did not move in the few seconds in which a
quorum remained, and then the quorum was lost. A task is signalled 17.75 s after its last granted renewal, and the checker
excuses an outage from 14 s, so two granted renewals may be at most 3.75 s apart. A takeover meets that easily. But a lost
standby is replaced only after up to 8 s, to spread the handshakes. Workers log no connections at the default level, so
their state was inferred from the times at which their leases ended; each path was then reproduced in `GatewayLinksTest`.

| Path | Before | Change |
|---|---|---|
| A silent primary | 2.2 s to the next renewal, 1.5 s of timeout and 1 s of jitter | Without a usable standby, renew twice as often. Halve the jitter. At most 3.1 s (`d53e404`) |
| A primary that says it is not serving | Two overdue grants, in case it is an election | One, if the standby is missing, as that handshake is due anyway |
| Backoff from an earlier outage | Reset only once the standby was back, which the same backoff delayed by up to a minute | A timely grant ends the primary's backoff (`b150ea2`) |

**A wrong guess:** after the first change 7035 passed, and seemed fixed. It failed again two rounds later, and both of its
workers had been cut off half a minute before, which pointed to the backoff. In a model of that case with 66 workers, the
third change took the median failover from 6.2 to 2.1 s. Five still took 3.7 to 8.5 s, probably because a worker makes one
connection attempt at a time, and one to a silent server blocks the next until its timeout. [gateway-failover.md](gateway-failover.md) has the fix.

In 7247 one server paused, the leader stalled 4.6 s later, and the quorum was lost after 1.4 s more. One worker's lease ended
0.3 s before the checker would have excused it. That fits a worker with the leader as its primary and the paused server as its
standby: a worker probed its standby only every 20 to 60 s, so it renewed at the long interval and then failed over to a silent
server. A grant now names the failed servers, and the worker probes a standby that is named (`e625056`). A status message to
every worker would arrive up to 2 s sooner, but as a burst at the moment of a failure. Halving every worker's interval while any
server is down would double the renewals when capacity is lowest.

In 7354 two servers were dead, and a third left service to reload its state. Two workers got their last assignment before that, and
their next 2.5 s after it, when the quorum had just been lost. A worker without a standby waited for an overdue grant even from a
primary that had said it was not serving. It now connects at once (`7cbef1d`). Losing a standby still does not shorten the renewal
interval that is already running.

Not built: replacing standbys at once, or a shorter grant timeout. Both put thousands of handshakes into the second
after a leader fails.

### A wiped server that never caught up

In 7151 a wiped server joined Raft 2.7 s before the leader changed, and stayed below its floor for the remaining 2 minutes.
Nothing was logged, as SOFAJRaft logs only errors by default. Wrong guesses: a lost response with the installation's timeout of
an hour, a stale connection, and a deadlock. Reading the replicator gave the cause:

1. The old leader sends its snapshot. While that loads, the new leader finds the follower's log empty.
2. The new leader sends its own, older snapshot. The follower has a newer one by now, and reports success.
3. The leader sends the entries after its snapshot. The follower has compacted their predecessor, and reports a mismatch.
4. The leader steps back, to its snapshot, and continues at 2. It takes no newer snapshot while a follower needs this one.

A loop of wipes and randomly timed transfers of leadership got stuck in its 109th round, and a test that blocks the load gets stuck
at once. The follower now drops the entries that its snapshot covers, and accepts the rest (`00ad5e7`). The alternative, to raise
the leader's next index, needs more of SOFAJRaft's private fields. Seed 7151 then passed once, on another machine.

### Errors of the harness

Each change had a review by a model that did not write it. None relaxes a limit while a quorum exists.

- **7019.** A drain timed out, and the harness repeated it under a new idempotency key. The workers drained again 10 s
  after the cancellation, evidently from the first attempt. The harness now keeps the key, as the API requires.
- **7049.** A replica diverged during 48 s without a quorum, and reloaded as soon as there was one, after 35 s. The limit of
  30 s for a reload now counts only time with a quorum.
- **7094.** Three servers repaired a record within 2 s. But the harness waited for all to report no damage at the same
  moment, while later faults restarted them. It now observes each separately.

### Preemptions that the checker did not recognize

The checker accepts a preemption only if a waiting task of higher priority fitted on no worker. It took a task's resources to be
reserved from 250 ms before its start until 250 ms after its stop, and a killed worker to be unusable for 25 s. Under faults the
servers reserve them for much longer, so the checker saw room that did not exist.

| Seed | Evidence of a preemption | The room that the checker saw |
|---|---|---|
| 7160 | A job of priority 90 got 10 of 24 tasks. Eight tasks of priority 20 stopped on six of its eligible workers within 60 ms. The reported one left 2,050 millicores free for a task of 2,000 | One worker, which held four tasks with lower ids than the preemptor's, and started them 6 s later |
| 7206 | A task of priority 50 started in the victim's room 23 ms later | 40 wiped workers, whose slots first restarted 36 s after the wipe |
| 7234 | A job of priority 70 had just asked for 25 tasks with the victim's CPU | 34 wiped workers, whose slots first restarted after 79 s |
| 7298 | Tasks of a job of priority 70 with `distinct_hosts` started on the victims' workers 60 to 90 ms later | Two killed workers, 34 s after the kill. 13 tasks were placed at the moment of the kill and never started; 11 would fill the two |

**A wrong guess:** that 7160 was caused by the preemptor's shrinking before it started. The rule already allowed that.

`Reservations` now infers the interval. Task ids increase in the order of placement, so a task was placed before any with a higher
id started. Tasks that a worker lost together stay reserved until the first of their slots restarts. That is an upper bound, and
so an assumption; it is tight because a released slot fits the room that it has just freed. The review found that the first
version counted an in-place successor beside its predecessor. Not built: asking the servers for the reason of a stop, which would
accept a needless preemption.

A task that was placed and never started leaves no record, so since 7298 a killed worker counts as unusable until the first slot lost in
that fault restarts. Two gaps remain, and both can only report a false violation: such a task on any other worker is invisible, and a
disconnected worker with room for fewer tasks than are waiting counts as room for all.

The losses were recorded so late because a server that restarts or reloads measures the 21.4 s of an expiry anew, and a majority
must have measured them.

### A repair that waited for a quorum

In 7178 a derived record was damaged on a server that had diverged, and that waited 32 s for a quorum to reload from. The
scrubber did not run during a reload. It now rebuilds counts and usage meanwhile (`1925ef3`). The first version also rebuilt the
workers' slot lists, which could have turned damaged primary records into assignments; reading the publisher showed that before it
ran. The harness had a second defect: it waited until a server had no damage at all, so one fault's time included an earlier
one's. Each now has its own check, with the same 30 s.

## Power loss of all five servers

Three in each run but the last, 40 s apart, under the full wave. No run lost an acknowledged write. The checker is not told of these
outages, so it reports each stopped task as `healthy_task_stopped`. In the last two runs the clock error bound was at most 2.4 ms, and starting,
recovering and electing took 5 to 9 s; the rest went into replaying the log.

| Commit | Seconds until a majority served | Tasks stopped |
|---|---|---|
| `94bda73` | 16, 23, 30 | 691,859 |
| `74de418`, with the trained cache | 10, 18, 22 | 510,142 |
| `b150ea2`, with its flags too | 9, 16, 23 | 425,044 |
| `e625056`, with the two changes below, and 5 fleet hosts in place of 44 | 7, 10, 12 | 0 |
| `f2f00f7`, two power losses at 30 and 80 s, late in the interval between snapshots | 11, 15 | 46,651 |

In the first outage at `74de418`, the JVM and recovery took 2 s, the snapshot 2 s, and replay 6 s. Apply runs only about three
times as fast as the wave writes, and fetching a peer's state cannot help while every peer replays. Two causes were cheap to remove.

- `CompactionScheduler` counted its minimum interval of 35 s from the start of the process, so at the second power loss servers
  replayed from below index 10,000 to 31,326. It now counts from the snapshot file's modification time, and waits until the
  replay has ended, because a snapshot from the middle of it would be old at once. Replay in the three outages fell from 3, 9 and
  16 s to 2, 2.4 and 3.1 s.
- The first election came 1.7 to 2 s after the candidate was ready, in all three. A later server's recovery advances the term, and
  the others took that for an election in progress. A server that has seen no leader yet now ignores that term. The election then
  came after 0.4 s in two outages. In the other it took 2 s, probably because the candidate learned the term from a refused
  pre-vote.

Left as it is: a server answers no recovery query while it loads its snapshot, so the slowest two to start can wait for the
others, which cost 3 s once. And a power loss just before a snapshot still has up to 45 s of log to replay: 27,000
entries took 8.3 s in the last run's second outage, which ended leases. Three servers also fetched states older than their own
snapshots there, because a fetch starts before the snapshot is known. A snapshot every 15 s
would cost about 4% more CPU all the time ([catch-up.md](catch-up.md)).

## Soak

At scale 0.2 on one machine of 8 vCPUs, at `65e6fae`: 756,000 changes, 2.9 million placements and 31 faults, with 0 violations.
Live heap changed by -7%, disk by +15% and the typical p99 by +19%, against limits of 20%; one run cannot tell the last two from
noise. The check took about 30 s, with 1.15 GB of live heap in the replayer. At full size that is above ZGC's soft limit of 2 GB, at
which it collects continuously, so the replayer now raises the limit for a long trace.

## Latency

Mean times inside the servers, from `tiller_stage_seconds` at `94bda73`, in ms:

| Round trip | Commit | A follower's request until the decision | From there until applied | Sum, in round trips |
|---|---|---|---|---|
| 2.5 | 4.6 | 4.7 to 6.3 | 4.7 to 5.2 | about 4 |
| 11.4 | 13.3 | 14.8 to 16.8 | 13.7 to 14.3 | 2.6 |

The floor is two round trips, so 5 to 7 ms are processing and queues. The leader's own clients gain little: it waits one more
round trip for a second replica's digest. At 11.4 ms the log carried 600 entries a second instead of 1,000, which is near the limit
of eight entries in flight; a higher limit was not tried. The p99 is the client's queue for each job, as in
[the roofline](roofline.md).

A server that lost power served again after 18.4 s at `94bda73`, while an empty one took 6.7 s. With the fetch of a peer's state
and the trained cache, it took 6.9 s among 1,000 machines.

## 1,000 machines

The first attempt ran, with all 994 fleets; the same commands had been rehearsed on 10 machines. The workers joined in about 10 s,
and the clock error bound, 3.7 ms, was no wider than with 44 fleets. The median was twice as high under the first leader as under
the second. The first one's metrics ended with its power, so the cause is unknown; a slower machine would explain it.
