# A history check of promises and the start lease

A non-author checked [promises](lease-promises.md) and the [start lease](start-deadline.md) on real processes. **No slot had two live copies** in 22 runs: 93 minutes of cluster time, 10,814 changes of jobs,
18,788 task processes and 4,563 successions in a slot. No fencing token decreased, and none of 3,008 `at_most_once` processes had a successor. It found one regression, two limits and one omission in the manual.

## Method

Five servers and three or four workers ran in a network namespace each. The task is a C program that ignores SIGTERM, and appends its monotonic time and fencing token to a file every 100 ms.
It also holds a `flock` for its slot, so the kernel detects an overlap of any length. A stop is *unexplained* unless a change of its job was sent before it, or the task completed.

A client created, updated or deleted a service or batch job about three times a second, with leases of 5 to 8 s, beside unchanged services with leases of 5 to 30 s. A preloaded library blocked `fsync` and `fdatasync` to stall a disk,
and otherwise skipped them. The load average was mostly 100 to 240 on 32 cores; the harness's own timer was at most 0.1 s late. The runs used three builds of one half hour, the first being 69bec94a.

**The check can fail.** These runs are not among the 22:

| Cause | Overlaps |
|---|---|
| `worker remove --force` for a worker that is only cut off | 2 of its 2 long-running tasks |
| A build with the safeguard patches `promise-floor-attested` and `start-lease-supervisor`: commits resume while a worker on promises is cut off | 18, in 8 faults |
| That build: a worker is cut off around starts | 13, in 14 faults |

## What the manual promises, and what happened

| Promise | Schedule | Result |
|---|---|---|
| No task stops while a majority of the processes answers | All disks stall for 20 to 40 s: alone, with two servers killed or paused, and with restarts of agents. 10 stalls | No stop |
| | All disks stall for 0.1 to 6 s, again and again, for 150 s | No stop |
| | All servers restart. Three reboot beside two dead ones, and wait 45 s for `--trust-disk` while an agent restarts. Leases of 20 and 30 s | No stop |
| | All servers restart on stalled disks | **All tasks stop: N1061** |
| One reachable server suffices | During a stall each worker keeps one or two servers, by cuts in one or both directions, and commits then resume. 6 faults, and a partition of the servers | No stop |
| Status and metric give the remaining time | 4 readings, one from servers that wait for `--trust-disk` | Present on every server; the two agree within 3 s |
| `max_lease` ends promises | `max_lease: 30s` | Stops 29 s after the stall began |
| No loss before the promises end | Commits resume as the worker is cut off, its agent is paused or restarted, its supervisor is paused, or two servers pause. 14 faults | Successors start at least 2.0 s after the end, or 0.7 s if the worker returned and reported it |
| The former voters count | Two of five are removed while the worker runs on them and a third | It stops at the limit. Successors start 9.6 s later |
| No loss early in an epoch | Two survivors recover and release the hold, while the other three promise to a worker | It stops at the limit. Successors start 21 s later |
| An unconfirmed task is replaced in about 5 s | A worker is cut off, or its agent paused, in a burst of 12 jobs; half of the time with the leader. 28 faults | No overlap. The last start came within 5 s in 22, and after 5.3 s in one. **In 5 a slot stayed empty: N1060** |
| The supervisor enforces the start lease | A one-way cut in a burst, and then a paused supervisor or a restart of the agent. 8 faults | No overlap. The paused supervisor loses all its tasks, as documented |
| No fault of the leader stops a starting task | 24 pauses, kills, cuts and stalled disks of the leader in a burst; 4 stalls of all disks; 10 faults of two servers | No stop |
| Version 0.3.0 keeps the old rules | A 0.3.0 worker, and a new agent with a 0.3.0 supervisor: a stall, and 4 one-way cuts in a burst | Their tasks stop by their leases. No overlap |
| P3 under any faults | 176 random, overlapping faults of those kinds, in 4 runs | No overlap. Stops were not judged |

Five tasks with a lease of 5 s stopped when the restart of their agent took over 4 s, which I attribute to the load. One further run ended early, because the harness could not parse a record that SIGKILL had truncated.
Twice a server stayed out of service for 70 s after a disk stall of 6 s, each time after an earlier exclusion. That was [N1180](one-probe.md#a-second-look).

**Not covered:** wrong clocks, power loss, a restore, a replaced voter, volumes, a 0.3.0 server, and more than four workers. Consensus and the servers' other messages share a port,
so no cut made a majority promise *while* entries commit; the simulator does that. Two further faults that attempted it only isolated the leader.

## Finds

**N1063, fixed: writes resumed 10 s after a long stall of all disks had ended.** After 25 s of stall the first write took 10.2 s, and 0.6 s with 0.3.0. The simulator showed 10 s in 16 of 16 stalls of 25 or 40 s, and in 2 of 8 of 12 s.
A server votes for itself during the stall, and its request leaves when the disk resumes. By then its log is outdated, so the others refuse it, and wait for the result: five commit times, of which the estimate is at its cap of 2 s.
That wait need not cover the disks. If a quorum has voted for the candidate, it refuses the next pre-vote. So the wait is again half the shortest election timeout. The first write now takes 0.5 s on real processes,
and `SlowDisksTest` still elects in one term with syncs of 800 ms. Letting the wait shrink with the estimate would have left about 4 s, by arithmetic.

**N1060, open: a lost confirmation empties a slot for a whole lease.** The report commits, and the worker is cut off before the answer. The worker kills the task after 3.5 s, or never starts a waiting one, while the servers apply the job's lease.
Without a start lease that task would have kept running. The window is one commit and a round trip, so it was wide on this machine. I attempted no fix: the last message of any such exchange can be lost,
and always waiting for the confirmation has the same window. The manual now says so.

**N1061, open: a server that starts on a stalled disk gives no promise.** It syncs its configuration and opens its log before it binds a port. So an operator who restarts a majority of the stalled servers stops the fleet.
A fix must bind the peer and worker ports before the storage opens, although a promise names the incarnation, which is read from that disk. I did not attempt it. The manual now warns.
A second reading found that binding early is not enough: a server accepts its peers' messages only with the membership and the epoch from its log, and opening the log repairs and syncs it. The fix needs a read-only opening, and was not built.

**N1062, manual only:** a batch task that completed unconfirmed on a cut-off worker ran again 4 s after its start, with a lease of 20 s. The start lease's journal says so, but the manual did not.

## The code against the rules

I found no rule missing from the code. These had no test of their own:

| Rule | State |
|---|---|
| `REJECT_REFILL_AFTER_REPORT` | Now `StartLeaseTest.applyRejectsTheLossOfAConfirmedTaskAfterItsStartLease`, and the safeguard `start-lease-apply-after-report` |
| Batch ids and round ids do not repeat after a restart (promises, rules 3 and 10) | They start at random values. No safeguard patch |
| A task of a retired incarnation needs clearances (rule 11) | Apply has one path for all losses. No directed test |
| A 0.3.0 supervisor gets no promises (rule 15); the kernel timer follows promises and start leases; a start lease survives a restart of the agent | Seen on real processes above. The worker module's process tests cover none |

## The tests that the lease rules changed

| Test | Verdict |
|---|---|
| `tasksOutlastLeadersWhoseFirstStepTakesSeconds` | As strict. With the original lease of 10 s it passes without the added healing. With 5 s it then fails only to settle: that check needs all servers at one sequence, which renewals and 100 ms of delay make rare |
| `shortestLeaseOutlastsAFaultyMinorityOnSaturatedLinks` | Unchanged but for its annotation |
| `jobsOfTheFirstSecondAfterTheLossStartWithinFiveSeconds` | **Weaker.** The bound is the same, but the loss comes 6 s later. The original schedule falls into the 11.2 s in which no server clears a loss, a documented cost that no test bounds for a refill |
| `StopCauses` | Weaker only by the start lease's documented cost, and stricter for stalls. It would not report N1060's stop |
| `RandomFaults`, `epoch-hold` | Faults were only added; the patch has the same effect |
