# N911: beside a blocked slot, every paced restart took the whole progress deadline

**Symptom.** A service had three slots, of which two fitted, and both tasks hung. One was replaced. The other was still hung when the run ended after 75 s, and would have waited 10 minutes.
A model found it on real processes while it tested [N713](bug-N713-health-checks-restart-every-task.md).

**Cause.** During the restarted slot's backoff, the blocked slot takes the freed capacity. The restarted slot is then the blocked one, never becomes healthy, and counts against `max_unavailable` until `progress_deadline`.

**Fix.** A restarted slot that waits for a worker does not count while a task that started after its stop is healthy.

| Option (reasoned, not built) | Why not |
|---|---|
| Count no slot that waits for a worker | In a full cluster, other jobs take each freed capacity, and a failing dependency would stop every task in turn |
| Move the restart's time to the slot that is placed | A placement would write a second slot, and cannot tell whose capacity it takes |
| Also require that the job is recorded as blocked | That record causes no pass, so the next restart could still wait for the deadline |

**Price.** Every slot waits for a worker for a moment after its backoff. If a later task is healthy by then, one more failing task restarts than `max_unavailable` says.
That task was unavailable already, and the healthy one shows that no shared dependency is down. If another job takes the capacity, the restart still counts until the deadline.

`HealthRestartTest.restartEndsOnceTheSlotThatTookItsCapacityIsHealthy` failed before.
