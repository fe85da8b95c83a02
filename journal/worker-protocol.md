# Assignments that fit their frames

## Problem

An assignment listed every task of the worker, with a whole template for each one that had not started. 90 tasks of 200 KiB exceeded the
frame limit of 16 MiB, the connection closed without a log line, and each new connection met the same assignment. Each change also cost
the gateway and the agent time in proportion to the worker's tasks.

## Bounding the frame

Workers of 0.1.0 must keep working, and they kill a task that an assignment omits. Sending the launches in parts is therefore safe only
if no gateway ever omits one that another has listed. So the window is a function of the state alone: the oldest pending tasks whose
launches fit 8 MiB. Tasks enter behind it and leave from within it, so a listed task stays listed. Listing a waiting task by id was no option,
because an old agent reports an id that it does not know as ended.

Full assignments of 8 MiB can still fill the send queue of 32 MiB, so a gateway waits once 8 MiB are unconfirmed. Renewals
already carry the applied version, and serve as the confirmation.

## Sending content once

| Option | Verdict |
|---|---|
| The worker requests the chunks that it lacks | No state in the gateway, but one more round trip before most starts |
| The gateway remembers the chunks of each live task | Its memory grows with tasks times chunks, outside the budget |
| **Both ends keep the same 1,024 most recently used chunks of a connection** | No round trip, no eviction messages, bounded. A new connection starts empty |

The 90 launches now take under 300 KiB in all, and 18 MiB for an old worker, in three assignments.

## Deltas

An agent that reports protocol level 1 gets only the tasks that changed since the last assignment on that connection. A delta names its
base. I first wanted to accept any version between the base and the delta's own, but a task that came and went in between would be missed. On any
other version the agent asks for a full assignment, which happens only when an assignment of its previous gateway arrives late.
[Redundant paths](redundant-paths.md#three-streams-of-deltas) later found a way to accept such a delta.

A worker's tasks were four parallel arrays, which each write copied. They are now such arrays up to 64 tasks, and a hash trie of them
beyond. The gateway and the scrubber compare two versions by skipping shared nodes. `WorkerStateTest` checks that a write at 20,000 tasks allocates
less than twice as much as at 2,000.
