# Ending real processes on time

## Problem

Servers start a replacement once a majority attests that a lease has run out. That is safe only if the old
processes are gone by then, whatever became of the program that should kill them. Nomad's disconnect timer
lives in its client, and has both deadlocked and taken twice its timeout (nomad#25950). An agent upgrade,
on the other hand, must not end any task.

## Decision

```
agent (TLS, renewals)  --Unix socket-->  supervisor JVM  (kernel timer; PID namespace whose PID 1 is a shell)
                                           └─ sh (parent-death signal)
                                               └─ task-init.sh  (PID 1 of the task's PID and mount namespaces)
                                                   └─ the command, unprivileged
```

The agent passes on only one number per grant: when it sent the renewal. `TaskSupervisor` derives every
deadline from it. That class does no I/O, and simulated workers run it too, so the simulator and the benchmark
test the lease logic of real workers.

Four mechanisms cover one another:

1. `TaskSupervisor` sends the stop signal, and SIGKILL a margin of at least 250 ms before the deadline.
2. A POSIX timer on `CLOCK_BOOTTIME` kills the supervisor at the earliest deadline of any task not yet killed.
3. Each task's PID 1 dies with the supervisor (`PR_SET_PDEATHSIG`), and its namespace with it.
4. The supervisor's own namespace ends when it does. This covers the instant before 3 is set.

## Measurements

`ProcessLeaseTest`, lease 5 s. Each task leaves two processes that ignore SIGTERM, one a daemon in its own
session. The figures are the last exit, in ms after the gateway received the last renewal, polled every 10 ms;
the range covers root and an ordinary user in two runs on a loaded machine. Servers wait 6,100 ms.
The margin was then a fixed 250 ms; with 50 tasks it is now 1 s (see "What failed").

| Fault | As built | Without the timer | Without the parent-death signal |
|---|---|---|---|
| Agent paused | 4,762-4,774 | 4,763-4,771 | 4,765-4,768 |
| Agent killed | 4,760-4,774 | 4,769-4,770 | 4,766-4,772 |
| Network cut, 50 tasks | 4,716-4,743 | 4,736-4,744 | 4,739-4,746 |
| Supervisor paused | 5,010-5,025 | alive after 20 s | 5,032 |
| Agent, supervisor and its PID 1 paused | 5,010-5,021 | alive after 20 s | alive after 20 s |

The last row is what SIGSTOP for a whole process tree does. The prototype, which had only mechanisms 2 and 4,
would have failed it: a stopped PID 1 never notices that its child has died.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Finding a task's processes | A PID namespace per task. The kernel reports the exit of its PID 1 only when it is empty, so "exited" is exact. | A process group: `setsid` leaves it. `cgroup.kill`: version 2 only, and an ordinary user often has no cgroups. |
| The supervisor as PID 1 | No | PID 1 ignores a SIGKILL from inside its namespace, which includes its own timer. |
| A timer per task | One timer for all | A timer signals only its own process, so this needs a native helper per task, and a C compiler in the build. The price: a paused supervisor ends long-lease tasks at the shortest lease. |
| Creating namespaces | util-linux programs | `clone` through the foreign function API is unsafe in a multithreaded JVM. The price is about a dozen `exec` calls: a start takes 41 ms without cgroups and 65 ms with version 1. |
| Passing the environment | A script on the unprivileged shell's standard input | As the spawn environment, a job's `LD_PRELOAD` would run in `setpriv` as root. As arguments of `env`, secrets show in `ps`. |
| The stop signal | A line on a pipe to `task-init.sh` | Looking for the main process in `/proc` races with the start, and scans every process for every task. |
| Batch results | In the supervisor's memory until an assignment omits the task | A file would not help: it would be read by a new incarnation, which cannot report for the old one. |
| CPU limit | A quota | With weights alone, a job that asks for too little works until its neighbours get busy. |

Each task has its own thread for disk I/O and spawning. On the event loop, a burst of starts or a stalled disk
would hold up lease extensions, and the timer would then kill healthy tasks. The command starts only when that
thread writes a line to the waiting PID 1, so a kill that comes first wins, and no code runs outside the cgroup.

## The agent's restart

A new agent has forgotten which assignment version it applied. A lagging gateway could send it an older one, which
would restart a moved task or, by omission, kill a healthy one (nomad#10901, nomad#18267). Storing the version would
put a disk write before every start. Instead the new agent acts on no assignment until its first grant, which names
a current version. Request ids start at the clock's value, so a grant for the old agent matches none of the new one's.

A paused supervisor without tasks has no timer armed, and its agent would go on attracting tasks that never start.
So the supervisor answers each extension, and the agent stops renewing after five unanswered ones.

## What failed

- `unshare --fork` of util-linux 2.38 tries to re-raise its child's SIGKILL, prints "sigprocmask unblock failed"
  into the task's standard error, and exits with 1 in place of 137. A test that expected an empty log found it.
  A one-line shell now does the fork.
- A fixed kill margin of 250 ms was too short for 50 tasks on two busy cores. The first exit came at 4,783 ms and
  the last at 5,052 ms: the dying tasks took the CPU from the supervisor, and its own timer killed it. No lease
  was overrun, but tasks with longer leases would have died too. The margin is now 20 ms per task, up
  to 1.5 s or a fifth of the lease. On the same two cores the exits then took from 3,996 to 4,233 ms.
- The first version reported a task as started when it asked for the process. With `min_healthy: 0`, a missing
  executable would have counted as healthy for a moment. The launch script now confirms just before its `exec`.
- The first version set the data directory to mode 0700 to protect the socket, which would have damaged a shared
  directory given by mistake. The socket now has its own private subdirectory.
- Replacing `${NAME}` in every argument would have made `sh -c 'echo ${REGION}'` run a dispatch parameter as code.

## Not tested

Cgroup version 2 and the later changes to the sandbox are in [task isolation](task-isolation.md). Suspend was not tested. The 24-hour step of the wall clock was applied to the agent only, with libfaketime.
