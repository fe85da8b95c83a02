# Byte bounds, and who is refused

## Problem

Four jobs within a small quota each took a shared resource from every team: the supervisor's heap (600 tasks with a rendered
file of 1 MB), the workers' capacity (`shutdown_delay: 1h`), the state budget (6,600 idle jobs with 240 KB files) and a worker's disk.
Each resource had a bound on a count, or one bound for everyone.

## One rule for sharing a budget

| Option | Against |
|---|---|
| A fixed part for each namespace | With 1,000 namespaces, each gets 1.5 MB of state while the budget is empty |
| A byte quota that an admin sets | The default would still be unsafe |
| **A namespace may hold a multiple of what remains free** | The largest namespace cannot use the last fifth |

Only the last was built (`BudgetShares`); switches share packet buffers this way. The factor is 4, and 16 for additions up to 64 KiB.
The second factor exists because the attribution is inexact: a chunk is stored once but counts for every job that has it. A team
whose 10,000 jobs share one file looks as large as the whole state, and with one factor it could not scale after another
team had filled 80%. Exact attribution needs a reference count for each chunk and namespace, on the path of every job change.

## A worker's memory

The agent parsed one copy of a file for all tasks of a job, but the supervisor parsed one for each task, and another at each change.

- **Interning** (weak) makes equal texts one object, also across jobs. Alone it bounds nothing: 600 distinct files still overflow.
- **The agent holds the only budget**, since everything in the supervisor passes through it. It charges the content of a task's
  start and the latest one, because the supervisor keeps both.
- Keeping only hashes would need no budget for files. But health checks and exec need the variables for the task's life, and those may total 1 MiB too.
- A running task whose update does not fit is replaced. Keeping the old file would be a wrong answer that nobody sees.

Three relatives appeared while reading the same path. A new agent received all launches in one message, 600 MB; that now has tables of
distinct templates and texts. File updates shared one queue with lease extensions, so repeated changes could expire every team's leases; they are
now coalesced by task and go last, and an extension overtakes starts, but never a kill. A command with 30,000 references to a 64 KB variable expanded to 1.9 GB.

The socket still carries one copy for each task. Sending texts by reference would need a cache protocol between two releases, for no gain in safety.

## A worker's disk

A byte limit on ended tasks cannot know how much the running ones need, so the collector follows the free space, and the free inodes.
It deletes the largest first, and files before logs, so the job that wrote the most loses its files before another loses a log.

Pressure is an attribute of the registration, so servers of 0.2.0 store it with the same digest. A registration is constant on a
connection (a second one would reset the gateway's chunk cache but not the agent's), so the worker starts a new agent, which holds no state anyway.

The first test of pressure never saw it: the collector freed 60 MiB right after the test had filled the disk.

A change of the disk pressure replaces the agent, and a log request on its closing connection gets no answer. That failed the small-disk test in 2 of 25 runs, both
with a new registration during the request. Its gateway now repeats the request, and 40 of 40 runs passed. The first version repeated it in every test, which would have hidden
a request that closes the connection. A real server did not repeat it: the client got 502 after 5 s, and following a log ended with that error.
It now repeats a request that is lost with a connection, and waits up to 2 s for a worker that has none.

## Stopping tasks

A job's usage is now the larger of its requests and what its live tasks hold. That covers delays, stop timeouts, extra slots and purged jobs
at once. The sum of requests and stopping tasks would refuse to run a stopped job again at a full quota, although its successors take no further capacity.
The maximum has one hole: 32 tasks of one core become one of 32 cores, and then 63 are held. Admission therefore computes the peak
from the slots, but only if count or size changes and a constant-time bound exceeds the quota.

A preemption and `--force` *expedite* a stop: at most 10 s of delay and 30 s of timeout. Expediting at a drain's deadline was rejected, because
tasks with volumes always stop then, and a database would lose its stop timeout in routine maintenance. So was giving that meaning to a repeated stop, which retries send.

A preemption treats every stopping task as capacity that will be free. If that task has the same or a higher priority, the job waits for it instead of looking for victims elsewhere.

## The audit log

A log for each namespace would change paging and the snapshot format. Byte counts for each namespace in each chunk would take more memory than the
chunk, with a few hundred namespaces. So a chunk has one *owner*, the namespace with most of its bytes. On overflow the largest owner's
oldest chunk keeps only the records of namespaces that own less than half as much. Removing only the owner's records would, among 300 equal namespaces,
free one record for each compression.

## A deleted namespace

Its name is removed from tokens at the deletion, which needs no new record. Refusing the deletion until purged tasks have ended would break
scripts that purge and delete at once, so a namespace records the last task id at its creation, and older tasks get neither its secrets nor its readers.

## Processes, exec sessions and registry lookups

A quota counts millicores, but a command costs the supervisor the same whatever it requests. With 400 tasks of `sleep`, it had 1,261 threads,
1,687 descriptors and about 50 MB of live heap. So a few cores of quota exhaust its descriptors or its heap of 1 GiB. `ProcessBudget` refuses the start instead.
A limit in placement would spare the failed starts, but could not tell namespaces apart without a count for each on every worker.

Two fixed pools had no shares either. One namespace took all 32 exec sessions of a worker. And 32 lookups in a registry that hangs
held every thread for 8 s, so a batch of 2,048 tags would have delayed all submissions for over 8 minutes. Both pools grew by a quarter, so that one namespace keeps its 32.

## Not bounded by namespace

A worker's ports, its disk and the 8,192 volumes that it reports have no quota.

Idempotency keys are hashes without a namespace, and rotate together. One namespace can shorten the time that all keys are kept, from 5 minutes to 30 s,
or less once a generation has a tenth of the budget. Events share one buffer of 16 MiB; a reader that falls behind gets 410.
