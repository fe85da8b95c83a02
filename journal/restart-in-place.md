# Restarting a task in place

## Problem

A depot's worker loses its link, and its service has a lease of hours. If the service crashed then, it stayed down until the link returned, because only the leader started tasks.

The difficulty is P3. The report of a task's end lets the leader start the slot's next task anywhere. A report that gets no answer may still have arrived, or may sit in a socket and arrive later.
So a task whose end has been *sent* can never run again.

## Options

The first three lost by reasoning, and were not built.

| Option | Verdict |
|---|---|
| Report the end, and restart if no answer comes | Breaks P3, as above |
| Restart if the agent knows that it is cut off | It learns that 2 to 4 s late, and a service often crashes *because* the link has just failed. A dead agent knows nothing |
| Always restart in place first, as Nomad does | Attempts, backoff, rollouts' failures and moves to another worker would be decided in two locations |
| **Withhold the end until a renewal that was sent after it is granted** | Chosen |

The supervisor reports the task as unhealthy at once, which takes it out of discovery and makes the agent renew. If the grant comes, the end follows as before. If the delay passes first, the task runs again.
That holds on promises too, contrary to a reading of the code (`PromiseTest.serviceThatCrashesOnPromisesRestartsInPlace`).
The task holds its lease without a gap, so the proof of P3 does not change, and neither the log nor the servers' decisions do. The link can still fail between that grant and the end's arrival: one round trip.

## Costs

- Every exit of a service costs one more report and one renewal, and its replacement starts one commit later. Batch tasks and ordered stops pay nothing.
- A launch of a service carries its restart policy: about 12 bytes.
- The checkers of the simulator and of the benchmark now accept a second start of a task id, on the same worker and after the task's own exit.
  At first the simulator's checker accepted it after any stop, also an expired lease, and the benchmark's after any delay. They now require an exit, and the delay of 5 s, respectively.
- Restarts in place are not counted on the servers. They show in the task's log.

## Details that would have been bugs

- The supervisor writes a task's files with its own rights. The first run can replace one with a link, so the second run gets a new directory. `RestartInPlaceTest` plants such a link.
- The retained launch has a placeholder for each outdated file. `RestartingProcess` keeps the real content.
- After a pause of the supervisor, the restart's timer can fire before the lease's. So the restart enforces the lease first.
- A restarted task that failed its first checks would have been stopped for good. It now only reports them.
