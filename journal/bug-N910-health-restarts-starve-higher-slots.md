# N910: paced health restarts never reached the higher slots

**Symptom.** Each of five tasks hung 4 s after its start. After 80 s, slots 0 and 1 had started 5 and 6 times, and slots 2 to 4 still had their first, hung task.
A model found it by reading the fix of [N713](bug-N713-health-checks-restart-every-task.md), and then ran it on real processes.

**Cause.** The restarts that `max_unavailable` allows went to the lowest slots. A restart takes its backoff and `min_healthy`, so if a task hangs within that time,
two slots use the budget in turn for ever. With the default `max_delay`, that is any service whose tasks hang within a minute; a longer time to the hang only adds slots to the cycle, until it exceeds the 10 minutes that reset the backoff.

**Fix.** The task with the lowest id goes first. A successor has a higher id than every waiting task, so a task waits for each other slot at most once.

| Option | Why not |
|---|---|
| A cursor over the slots | It is lost at a leader change, unless it is stored |
| The task that has failed for longest | It needs another time in the task, for the same bound |

The choice scans the due slots, but only in a pass that restarts one. `HealthRestartTest.successorsThatFailAgainDoNotDelayAnOlderTask` failed before.
