# The simulator's seeds for 0.4.0

200,653 new seeds ran, from 40,000,000 up, with every tenth group of 20 negated. They had the idle time of one machine: from 7 a second while it was busy to about 160.
Each fix replaced the build, so only the last row is the final code.

| Commit | Seeds | Negative ones | Failures |
|---|---|---|---|
| ccec5f2d | 35,536 | 3,558 | 8 |
| 02f99529, before its rebase | 9,980 | 1,000 | 3 |
| 528d3bde | 20,340 | 2,040 | 3 |
| c348b187 | 11,040 | 1,100 | 0 |
| 81a306de | 21,760 | 2,180 | 3 |
| 1831a74f | 14,720 | 1,460 | 0 |
| 37cef827 | 9,340 | 940 | 2 |
| 014b9592 | 17,300 | 1,720 | 2 |
| 48a5f8e8, the final code | 60,637 | 6,060 | 5 |
| All | 200,653 | 20,058 | 26 |

No seed lost an acknowledged write, gave a wrong read, or ran two copies of a slot. Fourteen more were interrupted when memory was short, and are not counted.

## The failures

| Cause | Seeds | Status |
|---|---|---|
| Product: [a stale quota usage after a merged write](bug-N1420-quota-usage-after-merged-writes.md) | 40022760 | Fixed |
| Product: [a gang's claim outlasted its room](bug-N1484-woken-gang-keeps-its-claim.md) | 40040812 | Fixed |
| Product: [preemptions prolonged a reservation](bug-N1485-preemption-prolongs-a-reservation.md) | 40097267 | Fixed |
| Product (N1488): a woken gang counts room on workers whose holds then refuse it. It keeps its claim while it retries, which the code limits to about 1 s, and later jobs wait | 40168638 | **Open** |
| Simulator: a task kept for a download that fails everywhere | -40008785, -40019591, -40022582, -40027193, -40033191, -40114789 | [Corrected](bug-N1482-checkers-false-alarms.md) |
| Simulator: which slots are canaries | 40016737, 40023579, -40036196 | Corrected |
| Simulator: the room that earlier gangs need | 40037444, 40049346, 40060262 | Corrected |
| Simulator: capacity that a job leaves to another's victims | 40077093, 40093676 | Corrected |
| Simulator: a server's exit after a damaged read | 40056678 | Corrected |
| Simulator: the log does not show that a round was partitioned | -40114195 | Open |
| Simulator: an update on a draining worker was decided before the drain's deadline, but the checker uses the later time of its entry | 40127080, 40151903 | Open |
| Simulator: a job waited a few entries for an earlier gang, which then started. The checker saw no room for that gang, because it adds a task to its predecessor, where the scheduler takes the larger | 40124168, 40149648 | Open |
| Simulator: a job with victims elsewhere left a later job's held share, and a small task took the rest, in which the first did not fit | 40160470 | Open |
| Probably the simulator: a fault forged an entry that records all tasks as lost. It applied, apparently because none of those tasks had a lease yet. It bypassed the controller, and one slot then stayed empty | 40191469 | Open; read from the trace only |

The seeds of the corrected rows pass with their commit's product and the new simulator. Where one of a kind was traced, the others were only replayed.
The open ones were found after the last change of the code, except -40114195, and have no test. `bin/simulate SEED` replays them at 48a5f8e8, or 014b9592 (40124168, 40127080) or 37cef827 (-40114195). The simulator's are N1487.

**Speed.** A seed takes about 0.2 to 0.3 s of CPU time. In a profile, no method had more than 4% for itself, so nothing cheap would have made the run much faster.

## The controller's random test

`RandomRolloutTest` found two bugs that the simulator did not. Seed 10275 never ended ([N1486](bug-N1486-two-requests-search-in-a-loop.md)); seeds 10,276 to 13,999 passed after its fix.
An experiment that disabled the old version in every rollout found [N1480](bug-N1480-failing-canary-without-fallback.md) in 2 of 2,500 seeds, and nothing in 3,000 after its fix.

## Known issues that stay open

No new fix was tried for these, other than N215.

| Issue | Why |
|---|---|
| [N452](bug-N452-surge-without-spare-worker.md), [N295](bug-N295-oversized-task-blocks-revert.md) | Every way forward stops a healthy task beyond the availability budget |
| [S24](bug-S24-rebalance-with-surge.md) | The one attempt caused two worse bugs |
| [N718](bug-N718-fragmented-placement.md) | The headroom that causes it was chosen by measurements on large fleets, which a change would have to repeat |
| [N215](bug-N215-enlarging-rollout-preempts-again.md) | The victims depend on the order of exits. The plan is now exact in 39 of 48 cases, from 20 |
| [N18](bug-N18-uncreated-volume-is-missing.md) | The records of 0.2.0 cannot tell a volume that never existed from a lost one |
