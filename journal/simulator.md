# The deterministic simulator

## Problem

The replica, controller, gateway and agent were written before any of them had run. Their faults
would need several rare events at once, and real processes give one interleaving in minutes and no
replay. The target was 100,000 seeds in about 10 minutes on 16 cores, or 96 ms of CPU for each.

## Design

One thread and one seeded generator drive production `ServerNode`s and `Agent`s through their injected
clocks, executors and senders. Each executor is a queue that interleaves with the others at random, and
can be paused, slowed or killed. Clocks drift by up to 2% each way.

**The log.** Three options were considered at first, and the third was built. [The real log](#the-real-log) has since replaced it.

| Option | Why or why not |
|---|---|
| SOFAJRaft itself | It owns threads, timers and disruptors, so it cannot be made deterministic |
| One global list with a scripted leader | Partitions would not affect the log, so stale leaders and lost tails would have to be scripted |
| A small Raft on the simulated network | Stale leaders, lagging followers and lost or kept tails follow from the network's faults |

A record links to its predecessor, so an append carries a whole log as one reference and needs no
retry protocol. Elections, unless jitter makes them time out, and the recovery of a wiped disk are atomic steps. The model therefore says
nothing about the real log; its own tests and the scenarios on real processes do.

**The checkers** look at three independent things: the processes that run on each machine, a reference
state applied from the committed log, and what clients were told. The job model, constraints and
capacity are implemented again in the checkers. The reference state uses the production apply function.

**Progress** is a predicate on the final state, not a comparison with an expected placement: every slot
runs, has ended for good, or fits on no worker. It found more faults than any safety check.

**Cost.** A seed takes 24 to 27 ms of CPU and covers 20 simulated seconds (100,000 seeds took 6 and 9
minutes in two runs, on 12 threads of a loaded machine). Three choices keep it low; they were not measured one by
one: 3 servers in three seeds of four, ticks every 45 ms instead of 10 ms in seven of eight, and leases
of 5 to 10 s instead of 20 s. The directed tests use 10 ms ticks, and mostly the default lease.

**Determinism** is tested by running the same seeds in a second JVM in which all objects have one
identity hash. No dependence on hash order was found.

## Faults that it found

All are fixed. The first 300 seeds found three; the rarest in this table took about 67,000. Later ones are among
the findings of [the independent check](independent-check.md#findings).

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | An acknowledged write was not in the reference state | A diverged server stored a snapshot before it had compared digests, and the log sent it to a lagging peer. The damage then had a majority | `SnapshotGate`: a majority confirms the digest first |
| 2 | A job's version went back to 1 | A leader that had lost a job created it again. The write overwrote the same records on the followers, so the predicted digest matched | An entry also carries the digest that it was decided on |
| 3 | A healthy task stopped; a read returned a state that the log never had | A state that was damaged after its prediction was published on a follower's confirmation, which compares only the position | Only a state with its entry's digest is published |
| 4 | Leases lapsed under a healthy quorum | A leader that answered reads but never decided renewals did not count as stalled | The age of the oldest batch counts |
| 5 | The same | A follower that the leader had cut off counted as lagging, and so abstained | It abstains only while its index advances |
| 6 | The same | With few workers, a majority of gateways saw the stall only after 6.5 s, and forgot it when the workers left | A server believes two witnesses; a gateway remembers for 10 s |
| 7 | A completed batch slot ran again | The completion was recorded before the end of an older task of the slot, which then looked replaceable | A completed slot gets no successor |
| 8 | The same | In a slot with two tasks, the older one's completion was dropped | Any task's completion is kept, and stops the other |
| 9 | Two tasks had one port | Replacements in one write that needed more ports did not see each other | Needing more ports than the replaced task counts as a placement |
| 10 | 65,000 tasks were placed and preempted in 100 s | A held rollout placed its stable version with that version's higher priority, and preempted its own tasks | A job has one priority |
| 11 | The same loop | A system job preempted on a worker where its slot was given up | It preempts only for empty slots |
| 12 | A slot restarted forever | `max_attempts` was ignored for the stable version during a held rollout | It applies |
| 13 | Slots stayed empty, or were placed against the job's type | A held rollout fell back to a stable version of another type | It does not |
| 14 | A scheduled time launched twice | The template was submitted again after the wall clock had stepped back | An existing child is not launched again |
| 15 | A job waited forever | It depended on a template that was stopped before any launch | The dependency fails |

No seed showed two live copies of a slot or a task that started twice.

### A snapshot that lacked its last entry

One of 660,000 new seeds at `f2f84ef`, 452074, answered a write with version 5 where the log had version 7. The seed's
trace and a print of the captured index gave the cause, on three servers:

1. Server 3 missed entry 180 through an injected fault. It was the last entry before that server's snapshot.
2. It captured its state at index 179, where a majority confirmed it. The log stored it as the snapshot of index 180.
3. Server 3 became leader, and the lagging server 1 installed the snapshot and resumed after 180. Two of three servers
   now skipped the committed entries from there on, applied a chain of their own, and answered a client from it.

That seed lost no acknowledged write, but nothing excluded such a loss. The real log was never seen to omit an entry.
The fix of fault 1 had confirmed the state, but not that it belonged to the index under which it was stored.

The log now passes the snapshot's index, and `SnapshotGate` waits for agreement at that index or later (`0b6f009`).
Requiring the applied index to equal it would not work: the log's internal entries are not delivered, so a lower applied index
is normal. The periodic read barriers supply the later index. `DamagedStateTest.stateThatLacksTheSnapshotsLastEntryIsNotStored`
and the seed both fail without the fix. [The review](independent-check.md#the-review-of-0b6f009) checked that snapshots are still taken.

## Wrong guesses

- The model followed `replaceLeader` for the whole term, and one server never caught up. The real log
  rejects a leader for 3 s; the model now does too.
- Four checks were wrong. One treated system jobs as `distinct_hosts`. One judged `distinct_hosts` after a
  write instead of at each placement in it. One took a stopped template as finished while its child ran.
  The job model did not know the versions from before injected damage.
- A fifth was wrong in seed 876462. A cut-off leader's wall clock stepped 25 hours ahead, and one entry both finished a stopped job and
  collected it. The job model accepted a collection only of a job that was finished before the entry. It now follows the entry's own writes.
- The injected duplicate task could overfill a worker by itself. It now goes where it fits.
- Fault 3 was first put down to the injection, and reads of that state were exempted. After 67,000 seeds
  the same cause stopped a healthy task. The exemption is gone. The first fix then missed the leader's
  entries in flight, which about one seed in 13,000 showed.
- The first fix of fault 4 measured a batch's age on the gateway's thread, where a stuck gateway would have
  accused the leader. It is now measured in the forwarder.
- The first test of fault 1 passed without the safeguard: the follower had reloaded before the assertion.
  `bin/check-safeguards` showed that.

## Safeguards

`bin/check-safeguards` removes each in turn. It runs only the test classes that the patch names. At `55ea792`, all 13 were caught,
in 7 minutes on four cores.

| Removed | Caught by |
|---|---|
| Lease rule 1: count from the request | `LeaseTest.delayedGrantCountsFromItsRequest` |
| Lease rule 2: assignment before grant | `LeaseTest.grantWithoutItsAssignmentStartsNoStaleTask` |
| Lease rule 3: no loss after a later renewal | `LeaseTest.lossIsRejectedIfALaterRenewalHasApplied` |
| Lease rule 4: majority attestation | `FaultyServerTest.leaderWithAFastClockExpiresNoLease` and 3 more |
| Read barrier | `ConsistencyTest.deposedLeaderAnswersNoReadFromItsOldState` and 1 more |
| Recovery | `RecoveryTest.faultyServerDoesNotVoteWhileTheUpToDateServersAreUnreachable`, on the real log |
| Lag gate | `LaggingServerTest.restartedFollowerGetsNoEvaluationsUntilItHasCaughtUp` and 2 more |
| Repair of derived records | `DamagedStateTest.staleCountsOnAllReplicasAreRebuilt` and 5 more |
| Repair of primary records | `DamagedStateTest.tasksWhoseJobIsGoneAreStoppedAndTheNameIsReusable` and 2 more |
| Reload from a peer | `DamagedStateTest.followerThatSkipsAnEntryAnswersNoReadUntilItHasReloaded` and 4 more |
| A follower's confirmation of the leader's state | `DamagedStateTest.corruptLeaderAcknowledgesNothingThatFollowersReject` |
| A majority's confirmation of a snapshot | `DamagedStateTest.divergedLeaderDoesNotSpreadItsStateInASnapshot` and 2 more |
| Idempotency | `ConsistencyTest.retryOnAnotherServerAfterALeaderChangeAppliesOnce` and 2 more |

**What F1 costs without the lag gate.** A follower restarts 5,000 entries behind with a slow apply, while
100 one-task jobs arrive on a nearly empty cluster. Times are simulated, and planning takes none.

| | Plans by the lagging server | Plans redone on the tip | Start p50 | Start max |
|---|---|---|---|---|
| With the gate | 0 | 0 | 1.8 ms | 2.7 ms |
| Without | 20 | 1 | 1.9 ms | 2.6 ms |

The expected delay did not appear. A planner never waits to catch up: it plans from its stale state, and the
controller replans what fails. In this case the gate only saves wasted plans. The cost on a full cluster,
where most stale plans would fail, was not measured.

## Runs

| Seeds | Code | Failures |
|---|---|---|
| 0 to 99,999 | Before the fix of fault 3 | 1 |
| 0 to 99,999 | Commit `40e70ee` | 0, in 1,991,535 simulated seconds with 4,533,563 task starts |
| 200,000 to 229,999 | About commit `a274d21` | 0 |
| About 180,000 runs of 0 to 114,999 | From `c200c2a` to `1565b0d` | 5; see [the independent check](independent-check.md#findings) |
| 0 to 99,999 | Commit `006a424` | 0, in 1,976,650 simulated seconds with 4,529,661 task starts |
| 0 to 99,999 | Commit `f48c93c` | 1: seed 78770 |
| 0 to 199,999 | Commit `63e75b7` | 0 |
| 660,000 between 300,000 and 1,079,999 | Commit `f2f84ef` | 2: seed 452074 in the product, and 876462 in the job model |
| Those two, 2,000,000 to 2,099,999, and 2,500,000 to 2,544,999 | Commit `55ea792` | 0 |

The last product fault appeared once in 660,000 seeds, so 145,000 clean ones do not exclude another as rare.

## The real log

The model of the log hid every violation that an independent check later found, so each simulated server now runs the
production [core](consensus-core.md), driver and storage. The disk keeps a page cache and a medium for each file. A power
loss keeps any subset of the unsynced sectors, and a prefix of the unsynced changes of names. A failed sync marks its pages
clean, as Linux does. A crash can strike before any operation of a write. Segments of 2 KiB and snapshots every few seconds
make a short run reach compaction.

A seed now takes about 100 ms of CPU on the shared machine, for 23 simulated seconds. The figure above was 25 ms; new
features and checkers arrived in between, and the log's own share was not measured.

After a forced recovery, the checkers compute from the survivors' files where the history should be cut, and every later
entry must agree with that. So a recovery that loses more than it must is a violation too.

Three directed tests had depended on the model. A follower with a stalled disk now applies committed entries from memory, so
tests withhold its entries to make it lag. A failover takes milliseconds instead of 400 ms or more. And terms begin at 2.

| Symptom | How often | Cause | Fix |
|---|---|---|---|
| After a forced recovery, a worker never found the only survivor | About 1 in 1,000 seeds, with the next row | Its standby connection to that machine was half-open after a reboot, and nothing was sent on it | An overdue grant probes a standby that is not serving |
| A worker stayed with two removed servers for ever | 23 in 98,000 | Their member lists replaced each other, and erased the record of which gateway had failed | The list of a server that is not serving only adds addresses |
| A log had a gap after a power loss, so two of three servers were damaged | Up to 10 in 512,000 | Without a high-water mark, a batch whose sync had failed was accepted from the page cache, and never written | A server without a mark rewrites its last segment |
| A deposed leader that ignored renewals was elected again, and a lease lapsed | 2 in 98,000 | Its last entry defeated the candidate between pre-vote and vote. All then waited a timeout, and it ranked first | A follower that refuses a candidate campaigns after 150 ms, and the deposed leader last |
| A re-added server was removed again | 1 in 98,000 | A re-elected leader ran a removal from its earlier term | An operation names its term |

The random schedules of the core found [two safety faults](model-checking.md#what-they-found). The remaining
failures were in placement, reconciliation and the checkers, in code that was being rewritten at the time.

**Wrong guesses.** Six reports of a task that was "recorded as ended while it runs" looked like violations of P3 after a
forced recovery. In the three that were read, a survivor's uncommitted entry had given a lost task's id to another task,
which never started. The checker had matched the two by id.

`bin/check-safeguards` ran Maven once for each patch. It now compiles only the patched files and runs the patches in parallel:
66 took 2.5 minutes on 12 shared cores. One removal, of the floor in a damaged server's answer, was not caught at first,
because its test struck before that server had a floor.

### Open failures

| Commit | Simulator seeds | Failures | Schedules of the core alone | Failures |
|---|---|---|---|---|
| `c2ad5f9` | 100,000 to 197,999 | 70 | 70,000 | 5, of safety |
| `bc5a066` | 1,000,000 to 1,511,999 | 56 | 155,000 | 1 of safety, 3 stalls |
| `9ca8ec1` | 1,000,000 to 1,511,999 | 23 | 245,000 | 2 stalls |

The last run covered 11.7 million simulated seconds and 22.2 million task starts. A seed replays only at its own commit, so
a seed that stops failing after a change does not prove a fix. At `bc5a066`, five seeds broke a check of the workers after a
cut history, one of them P3 (1372936). Commit `9d05cb5` addresses them, and none of their kinds recurred.

| Seeds at `9ca8ec1` | Failure | State |
|---|---|---|
| 1286755, 1333566, 1511536; after a cut 1128138, 1133616, 1173186, 1384304, 1406430, 1460994, 1462450 | A slot stays empty although it fits | [Fixed](blocked-jobs.md#six-seeds-in-which-a-task-that-fitted-was-not-placed) for 1333566 and 1511536; the others were not replayed |
| 1053400, 1197698, 1342771, 1417001 | A job stays blocked for more than three entries although it fits | [Fixed](blocked-jobs.md#six-seeds-in-which-a-task-that-fitted-was-not-placed); 1417001 was not replayed |
| 1259488 | A lease lapses | Fixed; see [replacing a faulty leader](leader-replacement.md) |
| 1101327, 1321162 | A lease lapses | Fixed; see [replacing a faulty leader](leader-replacement.md) |
| 1103383, 1423021 | A server refuses to start, because its log names another server with its id at another address | Fixed: the check now compares incarnations |
| 1150680 | A server that was added again is not a member | Fixed: [a late removal](delayed-messages.md#age-in-time) |
| 1336117 | A diverged server never reloads | Fixed: [a deadlock with a second server](damaged-state.md#a-reload-that-waited-for-ever) |
| 1001393 | A task beyond the count stays, after injected damage | A later commit addresses it |
| 1484874 | A job does not settle in 120 s | Its slots are still using up their attempts |

In both stalls of the core (117770 and 368352), a voter's directory seems to have been replaced while another was recovering.
Three or four voters do not tolerate that, so the schedule should not expect progress there.

### New seeds for 0.3.0

120,000 seeds at "Keep bulk work's capacity, and place every task that fits" had 2 failures, and 240,000 at "Keep room for the system tasks of a worker that joins" had 8.

| Seeds | Cause | Fix |
|---|---|---|
| 10801591 | A leader's wall clock was 70 s ahead. Its correction lapsed when the peers fell silent, it passed a drain's deadline, and the entry committed later | Without a majority, a clock that is ahead yields to the last confirmed time |
| 21405636 | The wall clock stepped back between a decision and the sealing of its entry, whose time the checker reads | An entry's time is not before its decisions |
| 21607774 | The searches for a rebalance and for an update cancelled each other, 2.7 million times in 120 s | An update uses the rebalance's search |
| 20103190, 21204400; probably 20702921 and 22305205 | A task that a scale-down removed became an extra slot for a waiting move, but was not marked as one | It is marked |
| 21500939 | A new [claim](capacity-claims.md#what-the-first-version-missed) let a later job go first | See there |
| 10804817 | A lease lapsed, before the fixes of lateness | Not diagnosed |
| 22305167 | A server that was removed and added again in one term never caught up | [Session numbers increase throughout a term](consensus-core.md#a-server-that-was-added-again-never-caught-up) |

The first two tests for 21607774 passed without its fix: any write in the pass starts the rebalance's search last, and so ends the loop.

504,000 seeds from 30,000,000, before the work on speed, had two failures:

| Seed | Cause | Fix |
|---|---|---|
| 30800839 | A follower's wall clock stepped 25 hours ahead, and it was elected while one of three voters was silent. It had confirmed no time, because only leaders did, and set a drain's deadline a day late. The checker then also took the system task on that worker for a stuck rollout | Every server confirms its time. An exemption for that task in the checker was removed again, because it would have hidden this fault |
| 30024502 | The test's fault: two jobs that always fail shared one core, and their attempts, one after another, took 125 s. The core was never idle. Seed 1484874 looks the same | The time in which such attempts run in turn does not count towards the 120 s, up to 120 s more, and for those jobs only. A job that is stuck still fails |

Seeds 51057606 (at `681e731a`) and 52098545 (at `8dbf5d47`) had one cause. `WorkerWatcher` ran once at the start of a round, but users' commands are decided between the round's passes.

| Case | What happened | Fix |
|---|---|---|
| 51057606 | A drain was cancelled after its deadline. The next pass still had the flag `EVICTED`, and stopped a healthy task as `REBALANCED` | The watcher runs after each step that changes a worker |
| 52098545 | A drain began and ended in one round. The watcher saw no difference, but a pass in between had dropped the worker's slot from a system job. The restore and the failed slot played no part | The same |
| Found by reading | The watcher invalidates about 830 slots in a round. A pass ahead of its backlog counted tasks on disconnected workers as available, and exceeded the budget | During a backlog, an active job with an older table defers its stops and its rollout's status. Starts go on |
| Found by reading | A renewal and a disconnection between two rounds left the status equal, and the slot silent | Any new record of a worker that is not ready invalidates its slots |

Emptying the backlog before each pass was rejected as an unbounded step, and postponing the whole pass because it would delay restarts. An extra slot can still start
on an outdated flag during a backlog; the deferred pass stops it. Both seeds take another path with the fix, so the evidence is `WorkerChangeTest` and one case of `ExtraSlotTest`, which failed before it.
The first test for 52098545 passed without the fix: its worker had room, and an offer classifies the slot again. 3,000 seeds from 61,000,000 had no failure.

The deferral does not ask whether a job has a task on a changed worker. When 1,000 workers with 100,000 tasks disconnected or began to drain at once, the scale-down of
a job of 300 tasks on other workers waited 112 to 116 rounds, or 95 to 97 ms of counted work; with 20 system jobs, 168 rounds and 135 ms. It ended with the backlog in each case.

Seed 54005265 (at `81b654c9`, one of 100,000) was the simulator's fault: its socket rebuilt each message of reports without the worker's position, which disabled the
gateway's check of the history. So a deposed leader recorded a report about task 7 of the new leader as the start of its own, uncommitted task 7, and a forced recovery kept that entry.
With only the position restored, the trace is equal up to those reports, and the seed passes. `GatewayTest.reportsFromAnotherHistoryAreNotForwarded` tests the check itself.

Seed 55044335 (at `7925a940`) was the checker's fault, of the same kind as 30024502. The children of one template shared one worker, which was busy from second 30 on, and each attempt
exceeded its `timeout`. The checker did not count such an attempt as bound to fail, so it granted no extension. It does now, with the same limit, and the seed settled after 221 s.

The review of that change found a fault of the scheduler in the same trace. The worker was idle from second 10.6 to 30.2, reserved for a job whose new constraint excluded it: the job kept its rank,
so the hold lasted until it expired. A hold now ends once its job no longer matches the worker or exceeds its capacity (`FairnessTest`). No checker bounds such idle time.

Seed 55220183 (at `7925a940`) was the checker's fault too. A scale-up adopted an extra slot with an outdated task after the rollout had succeeded, and its other new slot fitted nowhere.
With `max_surge` the task rightly keeps running until an extra slot is healthy, but the checker knew only the budget of `max_parallel`. It now accepts the wait
while a regular slot is vacant; it checks separately that such a slot fits on no worker.

Seed 57069531 (at `806f3fa5`) was the same fault of the checker without a vacancy: every regular slot had a task, and the extra slot that the adopted task needed fitted nowhere.
The checker now also accepts the wait if no extra slot has a task, the job is blocked, and its own test finds no worker that fits. One healthy extra slot suffices to replace
the outdated tasks in turn, so a second one that fits nowhere is not accepted as a cause. `ProgressCheckerTest` covers the wait, the replacement, and the report when the slot fits.
A further false report was reproduced by a directed run but by no seed: the rule for `max_parallel` counted only vacant slots that have a record, and a slot that was never placed has none.
It now counts every regular slot without a task, and no longer counts vacant extra slots. `ProgressCheckerTest` has the case, which failed before.

Six jobs of 1,200 tasks on 80 workers with room for 5,120 failed with "stays blocked, although it fits" in 4 of 4 seeds. That was the checker's fault: it allowed three entries, but a large job is
placed over dozens, and later jobs wait for its claim. The delayed messages of that test are not needed; both cases of `LargeJobFairnessTest` failed without any fault.
An entry now does not count if it changes slots, a large job got a task within the last 8 entries, and the blocked job is large itself or every worker that it fits is needed by an earlier large job.
Without a large job the rule is unchanged, and so is the check for overtaking. It still fails a build without bulk offers, and one that loses the wake-ups of one worker.

120 throwaway variants on 24 workers passed, each with 14 random steps: jobs of 520 to 1,019 tasks, small and system jobs, three priorities, stops, scaling, drains and leader changes. At most 2 entries passed without a placement.
They missed a fault of the scheduler that was found by reading: [a scale-down did not wake the jobs that a claim had refused](capacity-claims.md#what-the-first-version-missed).
The checker does not know a refused job that has no blocked reason.

## Failures after a shift of the schedules

A snapshot preload added two tasks to `RaftLog.start`, which changed every schedule, and four directed cases failed. Three were faults of the product.

| Case | Cause | Change |
|---|---|---|
| A reload's incident was never recorded | It was submitted once, with the snapshot's sequence 171. The leader accepted none below 190, so all five copies were late. A partition that outlasted the command lost an incident too | An undecided incident is submitted again every 500 ms, with the same key and the current sequence, while entries apply |
| A report took 146 ms (`RedundantPathsTest`, seed 1) | A lossy primary answered after 50 and 48 ms, which raised the timeout for hedging to 145 ms | The timeout leaves its minimum only after two consecutive latencies above it |
| A report took 97 ms (seed 10) | A lossy standby took over from a paused primary after 46 ms, which restarted the report's timeout | The repeated requests keep the deadline, unless the new primary gave the latest answer to a report |
| `LateCommandTest` found no worker | Its setup assumed that the first follower is the primary of a worker | It selects a follower that is |

`DamagedStateTest` and `RedundantDeliveryTest` each have two new cases, which failed before. With the preload and these changes, 150 seeds of `faultsOfTwoFollowersDelayNoAssignment` pass.

What remains open:

- The changes to hedging were not benchmarked. A cluster whose latency varies around 50 ms gets more duplicate reports than before.
- A primary that twice answers just after 50 ms, but before a standby, still raises the timeout. The worker does not measure the standby's later answer.
- A server keeps at most 200 undecided incidents, in memory, so a restart loses them. One whose result is lost until its key has expired is recorded twice.

## Not covered

- Tokens and certificates.
- A primary record that changes in memory without the digest, in a field that decisions read. The injected
  corruption changes a field that they do not read. A leader would act on such a record until the scrubber
  finds it; closing that gap needs a hash of the records that each decision has read.
- Wall clocks that jump a day ahead on a majority launch that time's schedule, which then launches nothing
  until the real time has caught up. The checks accept that. A jump on the leader alone did the same, until the
  leader compared its clock with its peers'. Rewinding the schedule after a jump was rejected: it cannot tell
  a clock that was ahead from one that is now behind, and so launches a time twice once its child is collected.
- Size. The largest directed test has 500 workers, where the public reports that it follows have thousands.
