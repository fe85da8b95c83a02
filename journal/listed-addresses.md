# Which addresses are listed

## Problem

Discovery and templates listed exactly the healthy tasks of workers that were not `down`. At `3d02ebf` that gave three wrong results:

1. With `lease: 5m` and all agents paused for 35 s, discovery was empty while every task served.
2. A database that restarted at the same address left the list and came back, so its clients rolled twice, once with no address.
3. A job that listed itself, or two that listed each other, restarted for ever. That is the second result, fed back.

## Silent workers

A silent worker's task is listed if its job has no other, or if most workers are silent. Both follow from the state, so all servers agree
and no record changes. Two details mattered:

- Workers go `down` one after another. Counting only `down` ones would drop the first tasks of a general outage, so `disconnected` ones count too.
- The records of machines that were switched off long ago would be a permanent silent majority, and keep every dead task listed for its
  whole lease. A worker counts only if it went down after the oldest last renewal among the silent workers that still have tasks.

## Replaced tasks

| Option | Judgement |
|---|---|
| Delay a restart until the listed job has settled | The worker latches its file as stale at the first difference, also in 0.2.0. A client that starts meanwhile still gets the empty list. |
| List every placed task, healthy or not | Needs no memory, but restarts clients onto an address that may never work, and a crashed slot has no task during its backoff. |
| Record each slot's last healthy address in the state | All servers agree, but it needs feature level 3, and makes every slot larger for a feature that few jobs use. |
| **Each server remembers it, for the jobs that templates list** | Chosen. A server without that memory infers the address from the slot's newest task, or from its ended task's static ports. |

What remains: a server that first lists a job while its only task has crashed, and had a dynamic port, lists nothing. That address changes anyway.

A proxy needs the opposite of a client that restarts: `shutdown_delay` relies on a task leaving its file at once. So a file with a signal
keeps an address only during an ordered replacement, and only if it would otherwise be empty.

## Cycles

With retained addresses a cycle converges, except through `{{task_id}}` and through the extra slots of `max_surge`, which differ after every restart.

- Refusing such cycles at submission does not work. The CLI submits a file's jobs concurrently, so no server sees the other half, and the leader
  does not parse templates. Only a job that lists its own ids is refused.
- Ignoring ids and extra slots for every client would break a job that uses `{{task_id}}` in order to restart with its database.

So they are ignored only for a job that a search over `on_change: restart` files finds in a cycle. The ids in such files can be outdated, and differ
between servers, so workers [ignore them](bug-N12-server-restart-restarts-jobs.md) when they compare files.
