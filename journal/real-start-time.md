# Where a real start spends its time

## Problem

A process took 45 to 106 ms from the request until its program ran, and a container from a cached image 62 to 147 ms, against 5 ms for the scheduler under load. The target was half of that, alone and in a burst of 100.
**It is missed. No change below had a measurable gain, so none was kept.**

## Profile

From `perf record` on the tracepoints of `exec`, `vfork`, `mkdir` and the cgroup's attach, on 0.3.0 with one server and one worker, and a load of about 25 on 32 cores. The last two of three runs of each kind, in ms; the first took 94 ms for both:

| Until | Process | Container |
|---|---|---|
| The supervisor creates the task's directory: a new HTTP request, a server and an agent with cold code | 16, 17 | 20, 18 |
| It forks, after writing the sandbox's files | 19, 22 | 26, 28 |
| The command is in its cgroup: `setpriv`, `unshare`, `sh`, `setpriv`, `sh`, `mount`, and for a process `pivot_root` and `umount` | 41, 44 | 43, 44 |
| The program has connected: `setsid`, `setpriv`, `env` and `sh`, or `setsid`, `sh`, `env` and `runc` | 50, 53 | 84, 87 |

An `exec` of one of these programs costs 1.3 to 3 ms of CPU here, and no single one stands out. `runc` and what precedes the supervisor are two thirds of a container's start, so no change of the script could halve it.

## Wrong guesses

- **The cgroup's attach** can wait for an RCU grace period. On this kernel it took 0.3 to 0.4 ms, through `cgroup.procs` and through `tasks`.
- **The poll of 10 ms** for a container delays only the report of its start, and not the program.
- **The single forking thread** looked like the limit of a burst in the trace. Probably the tracing made each fork slow.

Each change was switched on by itself in one running supervisor, in a shuffled order, at a load of 40 to 55. These are medians, of 35 single starts and of 7 bursts, in ms:

| Change | Process | Burst of 100 | Container | Burst of 100 |
|---|---|---|---|---|
| None | 55 | 633 (500 to 933) | 93 | 1,118 (888 to 1,294) |
| 16 forking threads | 59 | 667 (435 to 859) | 93 | 1,151 (897 to 1,501) |
| `LC_ALL=C`, which saves up to 0.6 ms for each program by itself | 59 | 805 (480 to 978) | 93 | 1,172 (875 to 1,361) |
| A poll from 1 ms up | | | 94 | 1,242 (946 to 1,807) |

All three together, alternating with 0.3.0 six times, gave bursts of 440 to 610 ms against 528 to 884 for processes, and 986 to 1,267 ms against 883 to 1,016 for containers. The noise hides anything below about a tenth.

## Not tried

| Option | What it could gain, by the profile | Cost |
|---|---|---|
| One native launcher in place of the twelve programs | Up to 25 ms of a process's 50, and 15 of a container's 85, also in a burst | A C toolchain in the build, and a binary for each architecture that creates every sandbox |
| A spare process that waits in its namespaces | About 10 ms, and nothing in a burst | Its mounts would date from before the task |
| `crun` in place of `runc` | An unknown part of runc's 40 ms | Another package on every worker, and the supervisor reads runc's messages and counts its threads |
