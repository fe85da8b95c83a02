# Epochs and forks, as workers see them

## Problem

An independent history check at `0d94a6b` cut off servers 4 and 5, started a job on worker A, killed 1 to 3, ran
`cluster recover --survivors 4,5`, and submitted the job again for worker B. Both copies ran without end, with one
fencing token. Three things went wrong at once:

1. The survivors gave out the task ids and sequences of the lost entries again.
2. Worker A had applied a higher assignment version than the survivors sent, so it ignored the assignment that omitted
   its task. It still honoured their grants, because it tested `granted version <= applied version`.
3. Nothing waited for the leases that only the lost entries knew.

A server that returns from an old image of a cluster of one does the first two without any operator's command.

## Decision: an epoch for a deliberate cut

The first leader of a new epoch commits one transaction, which

- moves sequences, task ids and every worker's assignment version above `max(old + 2^32, wall time in microseconds)`.
  A restore already did this, and now shares the code. The numbers stay in the 64 bits that released workers compare.
- starts a hold on new tasks for `max_lease`, or for the longest lease in any stored version if that is longer.
- makes every lease count from the epoch at the earliest, because its latest renewals may be lost.

| Option for the tasks on record | Why not |
|---|---|
| Record all as lost, as a restore does | It kills every service of a cluster whose workers are fine, which is what a long lease exists to prevent. |
| Keep all | A task whose start is not on record may have run and been replaced in the lost entries. Launching it again would start it twice, beside its replacement. |
| **Keep those recorded as started; tell workers to stop the others** | Chosen. The gateway lists an unstarted task of an earlier epoch as stopping, so the rule costs no write. |

Such a task's reports are not believed either. A survivor's log can end with entries that never committed, whose
task ids the real history gave to other tasks, and recovery commits them. In 5 of 512,000 simulator seeds a worker's report about its own
task of that id was recorded as the start of the other. Now only the end of a task in doubt is recorded, and never as a completion.

## Decision: term marks for an accidental fork

| Option | Why not |
|---|---|
| Compare Raft terms | A server that restarts from an image elects itself in the next term, which the real cluster has used too. |
| Refuse a grant whose sequence is below one that the worker has seen | The fork's sequence overtakes it within seconds. |
| Start each term's sequences at the wall time | Versions advance, so the worker follows the fork instead of refusing it. Task ids still repeat. |
| **A random mark for each term** | Chosen. |

Each leader records a random id and its first sequence; the state keeps the last 64. Assignments and grants carry the
position (generation, mark, sequence), and a worker returns the newest with each renewal. A gateway sends nothing from
a state that does not contain that position. That costs no round trip at a failover: a gateway that is behind the
position has nothing newer to send. It holds the renewal until its state contains the position. After 200 ms
it sends an empty batch through the log. If the position is still missing once that has applied, it refuses the worker
and records an incident. A timeout of 0.7 s stood here first; a deposed leader with a slow replica thread then reported a
false fork in 1 of 8,000 simulator seeds.

The first design forwarded the renewal and checked afterwards, which proves a fork without a timeout. But every new
connection then renewed once, so a worker that refused all assignments stayed `ready` and kept getting tasks.

Reports are held in the same way. The first test with a real agent showed why: the fork had given a new task the id of
one that the worker ran, took the worker's report as its start, and from then on the two agreed about the wrong task.

A worker must still follow a real recovery, and return from a fork that it met first. The generation, which is the
sequence of the last change of epoch or members, orders histories. A worker moves to another history only if that has
a higher generation and the worker has had no grant for five seconds. So a mistaken `cluster recover` on one server takes
no worker from four healthy ones.

In version 0.2.0 the position lived only in the agent's memory. It is now [stored](former-majority.md#the-workers-history).
