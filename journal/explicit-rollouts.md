# Explicit rollouts

## Problem

Fixes in `core.jobs` kept causing bugs, because intent was inferred. A slot's next revision was guessed from its last stop reason. The canaries among
empty slots were a selection inside `SlotTable`, which alternated with the stable version every 1 to 32 s. The stored status `AWAITING_PROMOTION` meant
"has once been healthy", so the API computed a second status, and the flags depended on the first. Three classes wrote the state, the queue and the leader's memory while they decided.

The work took four steps, each compared with its predecessor in the simulator.

| After | Lines of `core.jobs` | Flags | Simulator, from seed 100000 |
|---|---|---|---|
| 0.3.0 with this version's earlier fixes | 7,430 | 53 | Not run; about 1 in 7,000 seeds had failed |
| 1. No change of type | 7,209 | 52 | 1 of 3,000 failed (100187, see [rebalances](#rebalances)); 121,998 starts |
| 2. Stored intent, a request for each revision | 7,236 | 52 | 0 of 3,000; 123,679 starts |
| 3. A pure decision | 7,957 | 52 | 1 of 3,000 (102039), then 0 of 3,000 with its fix; 120,837 starts |
| 4. The search, and its fixes | 7,990 | 52 | 1 of 3,000: the checker still expected the rule that 102039 had changed. [Open seeds](#open-seeds) |

The comparison is of failures and totals. Other changes of the same hours shifted the seeds, so no two rows replay the same histories.

**The plan to remove 800 lines failed: the package grew.** Steps 1 and 2 removed `BlockingTasks`, `CanarySlots` and the second status, and added about as much for the second request and the stored progress.
Step 3 added the types of the decision (facts, actions, timers, executor), and eleven more files with their imports, about 220 lines.
Nearly every remaining flag stands for a documented rule with a test: exempt and restored system slots, prior vacancies, suspended surges, draining updates. Fewer flags need fewer rules, which is a decision about the product.

## 1. A live job's type cannot change

A submission or a revert to another type gets 409, unless the job is stopped or finished. A finished job then begins a new run.

- The stopped job's tasks need not have exited. Refusing until then would make `job stop -d; job run` fail at random, and a slot with a stopping task on another worker has to work anyway.
- A change that 0.3.0 has stored goes on as an ordinary rollout, within its budget and deadline. It can be promoted, or reverted to the stable type. Its old version starts no task, like a disabled fallback, and no old task is stopped to make room.
  So an old task that ends before the promotion is not replaced, and a change on full workers is reverted at the deadline.
- Not taken: reverting such a change during the upgrade. It would discard a user's version although `auto_revert` may be false.

## 2. What is stored

**`Slot.desired_revision`** is set when a rollout empties a slot or gives it back, and cleared by the next start. 0 keeps the newest task's revision.
Setting it in every slot would add 10 bytes to each write of a slot, and a promotion would have to rewrite all slots. As an override it needs no migration either:
`DesiredRevisions` is its only reader, and the only place that reads a stop reason as 0.3.0 did. The log had 2,260 bytes for each change of the loop benchmark after steps 2 and 3.

It is written below feature level 4 too. A server of 0.3.0 keeps unknown fields, and the field's number is above all that it knows, so its encoding and digest are the same.
A leader of 0.3.0 can leave a stale value. That is ignored while the slot has an active task, and a slot beyond `canary` is released before it starts.

**No canary is selected among empty slots any more.** Such a slot is a vacancy of both revisions while canaries are missing, and gets the one that finds a worker first.
The placer has one `WaitingJob` for each request. They share the job's rank and holds, so neither preempts for victims that the other already awaits. The first gives the blocked reason.

**The phase and the two revisions got no new fields**, although the first design had them. `status` and `promoted` are the phase, and the current and the stable or fallback version are the revisions. Servers of 0.3.0 read those, so a copy would be a second source of truth.
The defect was that the status could be false. It is now `AWAITING_PROMOTION` only while the canaries are healthy, and otherwise `RUNNING` with a deadline. No flag depends on it, which had made N565's first fix loop.
The cost: a canary that stays unhealthy or without capacity for `progress_deadline` now fails its rollout, days after it was healthy.

**`Rollout.last_progress`** holds the time without progress, written at each quarter of the deadline.

| Option | Why not |
|---|---|
| A timestamp at each progress | One more write of the job's record for each healthy task. An outage of the servers, or a step of the clock, would fail every running rollout. |
| Memory only, as before | Leader changes more frequent than the deadline postpone it for ever. |
| **Stalled time, at four checkpoints** | Chosen. A healthy rollout writes nothing. Below feature level 4 it is not written, and a leader change restarts the deadline as before. |

## 3. The decision

`JobDecision.decide(JobFacts, JobTimers)` returns actions, the next timers and a delay. `CountedDecider` and `PerWorkerDecider` list their steps, and share `SlotDecisions` and `Rollouts`.
Any prefix of the actions keeps the budget, so the executor may stop at its limit of work.

- Whether a task fits is not a fact of the decision, because it depends on other jobs' claims. An action says what to do if it does not: `UpdateTask` empties the slot, and `UpdateTasksInPlace` tries the next one.
  Tasks on draining workers are therefore updated after the others, not in the order of their indexes.
- A worker's refusal of a start stays in the table, or a system job with 8,000 blocked slots would try them all in each pass. Discarding it only repeats the attempt.
- Outside the function remain: filling vacancies with the placer's workers (`VacancyFiller`), moving a system job's volumes, the quota check of a revert, and finishing a job.
- A further condition for stopping an old task, such as a finished download, would be a flag that withholds `OUTDATED`, and an action for the slots that have it.

Seed 102039 showed a promoted rollout that failed without a revert, and kept a slot empty for a version that fitted nowhere. The old code did that on purpose, unless the task had been lost.
Every failed rollout now returns the slots that it emptied, by the same rule as a lowered `canary`.

### Rebalances

N630 and seed 100187 are rebalances whose extra slots hold the capacity that the next move needs. A rebalance with extra slots now ends once it has moved nothing for `progress_deadline`.
It ends silently, as it already did after three searches. A rule for each such cycle was not tried: the first one, in `Rebalances.moveTasks`, is what N630 evaded.

## 4. The search

`RolloutSearchTest` visits every state of three slots, workers and revisions, for 14 combinations of type, policy and behaviour of the second revision. Reports, submissions, promotions and deadlines come in every order.
Faults and other commands are bounded for each path. Each step runs the real controller as a new leader, and `DecisionInvariants` checks the design's six invariants.
With one fault, 13 combinations had 1,397 to 47,955 states, 159,000 in all. The default run has no fault for the five most costly.
Planners answer at once there, so the orders of plans are left to the simulator.

**It failed at once in 7 of the 14.** All had one cause, which the old code shared by reading: an edit, or a refused start, changed the facts, and no pass followed until the next report.
A drained canary left the status `AWAITING_PROMOTION`, for example. The old code had three special wake-ups of this kind. A pass that changes facts now decides again, and that replaces them.

With two faults it found that a canary removed by a scale-down still desired its revision after a scale-up, beside its successor. That is fixed.

Two exceptions to "deciding again does nothing" remain, both from answers that a new leader asks for again:

- It may end a rebalance that the old leader would have ended after its next search. The check allows that.
- It may add a successor to a stopping task whose worker had refused one, and has gained capacity since. The old leader starts that task after the exit. `-Drollout.faults=1` fails on it for `SERVICE, SURGE, LARGE`.

## Cost of a pass

`tiller-bench loop --scale 0.1 --serial` with JFR, on a machine with a load of 80 to 150, so only shares and bytes are comparable. Step 1 and its predecessor were not measured.

| | `Reconciler`'s share of the deciding thread's samples | Allocated for each change |
|---|---|---|
| Step 2, two runs | 40.5%, 40.4% | 69.5 kB |
| Step 3 | 40.9% | 69.9 kB |
| With the second decision | 41.8% | 70.9 kB |

My guess that a pure decision would be cheaper was wrong: deciding is 8% of a pass. Applying its write is 27%, classifying 22% and checking placements 15%.
Two changes reduce the work instead. A promoted service no longer depends on its stable version, so its success classifies no slot again; it used to classify all.
And a report of a start, or of a predecessor's exit, changes no fact and causes no pass. The table is from before that second change.

## On real processes

Three servers and two workers of 0.3.0 had a canary that fitted nowhere, and a service that was becoming a system job. Two servers were upgraded, and one of them led another such canary and refused a change of type.
The server of 0.3.0 restarted, became the leader and reverted that job. After the last upgrade, the stored change of type was promoted, and the first canary was reverted at a lowered deadline.
No other task stopped, and the cluster reported no repair. That build was step 3.

## Open seeds

3,000 seeds from 200000 had two failures. One was the checker's old rule again. In the other, damage had deleted a job's current version, and a submission then changed its type within the run.
Such a submission now begins a new run.

On a later build, with other changes to the leader, two of 3,000 seeds failed without a known cause (N1020), beside seven for an exception in `WorkQueue` that is fixed. In 100160 a slot stayed empty for 120 s while its only usable worker was held for earlier jobs, as in N870.
In 101271 a job stayed blocked although it fitted. They have no test, because the seeds shift with every change.
