# One ledger of reservations

**Decision.** `ReservationLedger` owns all capacity that is kept for waiting jobs, and has the only test of a new task: it may use what the
reservations before its job's rank leave. Every reservation is an amount. A hold stores its tasks' `Resources`, so a new kind of resource needs no change here.

## The problem

Six mechanisms kept capacity, and a task passed three tests in two calls. A hold closed its whole worker, and had three meanings that only the leader's memory told apart.
Its amount was guessed in two places, from the holder's current spec in the planner and from its first request on the leader. A gang that keeps two cores on each of
1,000 workers could not be expressed.

| Before | Now |
|---|---|
| `Holds`: an active hold and queued ones, each with its own code | One ranked list for a worker. One function adds a hold, and one checks the list |
| `VacatedWorkers`, and a set in each job that released those holds | A hold without a count, which lasts until its job's search has ended. A new leader took it for a reservation of at least 10 s; it now ends it in the same way |
| Five maps for the expiry of reservations | One history for each worker, in `StarvationGuard` |
| `isReserved`, `admitTask`, `isHeldAgainst`, `hasOwnVictims` | `admitTask` |
| `Claims`, `PendingOffers` | Parts of the ledger. Their algorithms are unchanged |
| `BlockingTasks` | Already removed by [explicit rollouts](explicit-rollouts.md) |
| `SlotReservations` | Left in `core.jobs`. It chooses among the slots of one job, which share a rank |

So the ledger has one rule and one entry point, but still three representations. The goal had been one.

## Options

| Option | Verdict |
|---|---|
| Every reservation is a hold in the log | Not built. A system job would write 8,000 workers' records twice, and each freed worker two more |
| Every reservation is a claim in memory | Not built. Planners cannot see claims, and each job behind one runs serially. That is acceptable for the second that a large job takes, but not for a reservation of an hour |
| A refused job gets a claim of its own, in place of `ClaimConflictIndex` | Not built. A later job in another datacenter would not meet that claim, and would take the spare capacity; `CapacityClaimTest` has the case |
| One period of expiry: the job's wait up to the last exit of any task | Built, and failed two tests. Short batch tasks beside an endless service made the period grow, so `small-2` of `BlockedJobTest` waited over 21 s. Beside one endless batch task the worker was reserved for 54 of 600 s, where at least 100 are required. Whether the job needs a service to leave is a real distinction, and stays |

## N960: concurrent preemptors stopped too many tasks

A job that had victims for all its tasks was kept off a worker only while another job's hold was the first there. On a worker where its own hold was the first,
it also took what the second job's victims freed. With amounts the rule is general: such a job gets its own holds, and capacity that no hold keeps. Its count of awaited tasks
now also falls with each placement. `FairnessTest.jobsThatPreemptOnOneWorkerStopOnlyTheTasksThatTheyNeed` was an expected failure, and passes for all 30 planner seeds.

## N1020: a task that fitted waited two minutes

Both seeds pass at 393d576c, and fail at 69bec94a, where they were traced. Ranking was the cause of neither.

- **100160.** A system job reserved the only worker behind an endless service. That period grows only while services leave, and any ordered stop counted as leaving. Since the controller orders
  the restarts for failed health checks, a crash loop prolonged it: 36 s, and then over 37 s. Such a stop no longer counts.
  `BlockedJobTest.reservationBehindAnUnhealthyServiceKeepsNoJobWaitingForLong` fails at the third restart without the fix.
- **101271** has no hold on any worker. After a restore, jobs are planned one at a time, and job `f` had not had its turn 0.6 s after the release, behind two system jobs. That is more than the checker's eight entries.
  Its turn was late because a planner dropped evaluations ([N1220](bug-N1220-second-request-replaces-the-first.md)).

## Cost

`core.placement` and the five planner files that read holds went from 5,936 to 5,899 lines. `Holds` went from 494 lines to two files, and the ledger's own file took code from four others.

`tiller-bench loop --scale 0.1`, three alternate runs on a busy machine: the deciding thread took 184, 162 and 174 µs of CPU for a change before, and 169, 176 and 121 µs after. That is noise, and no gain is claimed.
Allocation rose from 76.5 to 76.9 kB. The first pair's digests were compared, and are equal. That workload has no blocked job, so it does not measure holds.
