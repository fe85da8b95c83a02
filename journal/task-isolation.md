# What a task can see, and how tasks start

## Problems

Each was reproduced at `0d94a6b`.

- The tasks of a worker that is not root have that worker's user id. One read the admin token and the CA key in
  the user's home directory, and could overwrite `bin/tiller`.
- All tasks shared `/tmp`, `/dev/shm` and System V IPC under one user id, so mode 0600 protected nothing.
- A burst of starts killed the supervisor: 400 tasks with a lease of 5 s on one processor ended as `lease_expired`.
- `systemctl restart tiller-worker` looped with `219/CGROUP` on systemd 252.
- `[bash, -Eeuo, pipefail, -c, 'echo "${REGION}"']` ran a dispatch parameter as code.

## The root directory

| Option | Result |
|---|---|
| Hide the home directory | Rejected: the user's files may be anywhere, such as a server's directory in `/var/lib`. |
| Run tasks under another user id | Needs `/etc/subuid` and a set-user-ID helper, which an ordinary user cannot install. |
| Landlock | It has no notion of a file's owner either, and no program in util-linux 2.35 applies it. |
| bubblewrap | Would do, but every existing worker would need a new package before its upgrade. |
| **A new root that holds only system directories, read-only** | Chosen. What the user owns inside them is found by one `find` at the agent's start, and hidden. |

A root worker's tasks keep the whole file system, because ordinary permissions work for `nobody`.

The old script ran `mount` once for each mount. Now the supervisor writes an fstab, and one `mount --all` creates
about 25 mounts. `mount --all` skips an entry that looks mounted already, which would silently skip "bind `/usr` on
itself, read-only". Building the tree in a fresh directory and calling `pivot_root` avoids that, and lets an exposed
path be bound from below a directory that is hidden.

The option `ro` affects one mount, not those below it, so each of those gets its own entry. The new root is read-only
too: a health check enters the namespace with privileges, and runs `/usr/bin/setpriv` from it.

`/tmp` is a directory on the worker's disk, not a tmpfs, so that it does not count as the task's memory.

The new root costs time. From a job's submission to its running task, the median of 20 was 53 and 65 ms before, and 70 and
78 ms after; 200 tasks at once took 1.9 and 2.5 s before, and 1.9 and 2.3 s after. A container from a cached image took 91 and 113 ms.
These ran alternately on a machine with a load of 27 to 38 on 32 cores, so they only indicate the size.

## The start queue

The event loop created a platform thread for each task, and hundreds of those threads forked at once. Lease extensions
waited behind the starts, and the supervisor's own timer killed it. Letting extensions overtake starts was rejected: an
extension must not overtake the kill of a task that the assignment omits. Instead a start now costs the loop one virtual
thread, and 4 to 16 permanent threads create the sandboxes. They must be permanent, because the parent-death signal is tied
to the thread that forks. A thread is free again before the task's own program runs, so a task with `cpu: 10m` does not
hold it while throttled.

The agent also gave up on a supervisor after five unanswered extensions, however quickly they were sent. It now also
requires 5 s without any message.

PID 1 used to enter the task's cgroup and leave it again, so that throttling could not delay a kill. Now only the command's
process enters, and the supervisor sends the stop signal itself. That saves a cgroup migration and a shell for each task, and
makes `resources.processes` exact.

## systemd

With cgroup version 2, a cgroup that enables controllers for its children cannot hold a process, and systemd 252 starts the
new agent in exactly that cgroup.

| Option | Result |
|---|---|
| `DelegateSubgroup` | Needs systemd 254, and on 262 the restart reset the tasks' limits. |
| A second unit for the supervisor | Works for any user, but an upgrade would need a new unit, and the agent could no longer start a supervisor itself. |
| **A transient scope, through `systemd-run`** | Chosen. It also repairs units that operators wrote themselves. `SYSTEMD_EXEC_PID` tells that systemd started this very process; `INVOCATION_ID` is inherited by terminals and CI jobs. |

The agent must then find the supervisor's cgroup, also that of a supervisor of the previous release. `F_GETLK` on the
supervisor's lock file returns its PID in the agent's namespace. A search of command lines could be fooled by a task.

`bin/check-systemd` fails on `0d94a6b` with `219/CGROUP`. It passed on systemd 252 before it had its container checks, and with them on 257, in 7 and 11
minutes. One earlier run on 257 failed the check of the CPU limit, on a host with a load of about 100 on 32 cores; it did not yet print its figure. The
next run counted 630 ms where 400 are expected and 4,000 are unlimited. The likely cause is that a guest counts the time for which its virtual processor waits.

## Shell scripts

The old code recognized `-c` only after lower-case options. The new rule errs on one side: an argument that may be code is
left alone, which is harmless, because the shell expands `${NAME}` itself. Of the 23 spellings in `TaskEnvironmentTest`, the old
code failed 18.

## When a task counts as started

`DevClusterTest` once found no process right after `job run` had returned. The launch shell prints an
empty line and then calls exec, and the supervisor took that line for the start. The shell is already in the
task's cgroup, and `cpu: 10m` is 1 ms in every 100 ms, so it can be throttled between the two.
On a loaded machine, 27 of 112 runs of `job run` returned while the process was still
`/bin/sh -s`, and the program appeared up to 709 ms later.

| Option | Result |
|---|---|
| Let the test wait for the process | Rejected: `min_healthy` and the delay of file signals would still count from before the exec |
| A close-on-exec pipe | Not built: `ProcessBuilder` passes three descriptors only |
| After the line, poll `/proc/PID/cmdline` at intervals from 0.1 to 10 ms | Chosen |

A container counts as started when runc writes its PID file, which does not wait for the exec either. That is unchanged.
