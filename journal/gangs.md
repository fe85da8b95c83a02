# Gangs

**Decision.** A gang is a counted job with its own small decider, whose slots are filled in one write. While it waits, the leader counts its room
and wakes it when that suffices. Its holds in [the ledger](reservation-ledger.md) cover all its tasks or none.

## The problem

A solver of 8 tasks started 3, which kept their capacity while they waited for the rest. Everything in placement worked one worker at a time: offers, victims and reservations.

## The attempt is not stored

An attempt has ended if the running and the completed slots together are not `count`, or if any task must move or is outdated. Those are counts of the `SlotTable`, so a pass over
1,000 tasks costs as much as its changes, and a new leader needs no memory. Three facts did not follow from the slots:

| Fact | Choice | Rejected |
|---|---|---|
| The count has changed | `Task.gang_size` | The count in the revision. A revert keeps the current count, so it would never return to the stable revision |
| The gang's attempts | Each placement copies the highest `failure_count` to all slots | A count for each slot, with which 1,000 tasks and three attempts allow 2,001 restarts |
| The peers | The gateway reads them from the slots, whose task ids are consecutive, and adds them to the launch's variables | 25 kB in the job's record, which each change of status would write again; a new field of the launch, which would need a capability |

An earlier completion of a slot takes precedence over later ends. In a gang that hid the failure of the next attempt, so it does not apply there. A worker restarts a service's task in place
while it gets no grant; a gang's launch has no such policy.

A gang of a failed rollout keeps its new revision until a revert, because the rule that empty slots start the stable version would give it two.

## Waking a gang

| Option | Verdict |
|---|---|
| Offers, which the gang collects as holds until it has enough | Not built. 2,000 gangs would keep all free capacity, or decline each freed worker 2,000 times |
| A search every 250 ms | Not built. 8,000 searches a second for 2,000 gangs, and whichever is searched first wins |
| A claim for as long as it waits | Not built. Every later job would run serially, and a claim does not collect fragments |
| **A count of the room for each kind of task and class of workers** | Chosen. A change of a worker costs a few divisions for each kind, of which there are at most 128 |

The woken gang has a claim until its search has ended, so later jobs cannot take its room meanwhile. The capacity that woke it is not committed yet, so a plan from an older snapshot is repeated.
If the count has misled, the gang waits for more room than that. The first version gave the 128 counts to the first kinds that arrived; 2,000 gangs of low priority on 200 racks would have left none for a later, important one.
Now the kind that ranks last is evicted.

One of 1,000 planned workers is often filled by a concurrent plan, and the whole plan would fail. So a plan has an eighth more workers as spares. What that gains was not measured.

## Holds

A gang does not wait to be overtaken before it reserves, as other jobs do. Otherwise a later gang's holds could keep out an earlier one that no task has overtaken.

A pause of single workers does not work for gangs: the planner cannot see it, and would choose the same workers again. So an expiry pauses the class for all gangs. The gang itself was at first paused for only 10 s longer.
`GangPlacementTest.gangsBehindAnEndlessServiceKeepNoJobWaitingForLong` showed the hopeless first gang taking the workers back from the second after 20 s, each time, so the second could never have outlasted a long task. That pause now grows with the wait.
A small job waits up to 30 s behind such gangs; I had expected 20 s, but a takeover restarts the period of the search that checks the expiry.

The victims of all tasks are checked in one step, and then stopped one worker at a time, because a worker's record can be large. A leader change or a lost worker in those milliseconds can leave some stops needless.

## What the checkers found

3,600 seeds of the simulator, half of them with gangs, had no partial gang and four reports of `FairnessChecker`. Two were traced, and were rules that it did not know:

- In 20232, a woken gang's claim refused a large task, and a smaller, later one passed, as claims allow.
- In 20380, a job left to another what that one's victims had freed, which is the fix of N960.

The checker now exempts exactly a task that would leave too little for an earlier gang that fits, and a job that has victims on another worker. With that, 21658 and 22090 pass too. It does not time a gang's own wake-up; `GangPlacementTest` does.

## Measurements

`run mixed-wave --scale 0.1 --with gangs` has 200 waiting gangs of up to 120 kinds, and two measured gangs of 100 tasks. The machine was overloaded in both runs, so they say nothing about the wave's latency.

| Run | Last start after the gang fitted | Violations | Leader's thread, µs of CPU for a change |
|---|---|---|---|
| Load average about 35 on 32 cores | 174 and 460 ms | None | Not recorded |
| Load average about 130 | 1.8 and 3.6 s | One `partial_gang`: 27 of a gang's 100 tasks started over 5 s after its first, during the setup | 575, and 519 in a simultaneous run without gangs |

In the controller alone, 2,000 waiting gangs that use all 128 counts raise the counted work of small jobs by 40% (`GangPlacementTest`). Listing the counts of narrow classes at their workers, as for blocked jobs, would remove most of that; it is not built.

**Full size is not measured.** The one attempt ended at its timeout of 300 s, which included the training of the servers' cache on a host that withheld CPU. So neither target, a gang of 1,000 within 1 s and the wave's latency beside 2,000 waiting gangs, has been shown.
