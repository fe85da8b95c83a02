# N736: containers lacked what images expect of a runtime

**Found by** a tester of release 0.3.0 (a model).

| Problem | Chosen | Rejected |
|---|---|---|
| A container with `to` had the worker's host name, whose address it cannot bind | A UTS namespace with the name `tiller-JOB-SLOT`, which its copy of `/etc/hosts` gives the task's address | Pointing the worker's name at the task: discovery can list that name, and the task could no longer reach its neighbours. The task's id: RabbitMQ, for one, keeps its data under the host name. No prefix: `db-1` could hide a real machine |
| It got systemd-resolved's upstream servers whenever their file existed | Only if the worker's `resolv.conf` names the stub, 127.0.0.53 or 127.0.0.54 | |
| No `/etc/hostname` | A read-only file, like `/etc/hosts` | |
| `/sys/fs/cgroup` was the machine's root, which has no `memory.max` | With version 2, a cgroup namespace, and the task's cgroup read-only at that path | The mount alone: a program that appends its path from `/proc/self/cgroup` would then find nothing |
| The directory of a `VOLUME` was absent unless a layer had it | One more layer of the overlay, below the image | A mount for each: it would hide the image's content. Creating them in the upper layer: that must copy each parent's owner and mode, and resolve the image's links |

**Limits.** With cgroup version 1 the container still sees the machine's hierarchies. A `VOLUME` that is missing below a symbolic link of the image is not created.
A container with `to` has `/etc/hosts` and `/etc/resolv.conf` as they were at its start.

**Tests.** The three of `ContainerSystemFilesTest` failed before. `ContainerNameFilesTest` covers the resolvers, and was written with the fix.
The guest of `bin/check-systemd` has cgroup version 2, so it checks `memory.max`, and failed before. That check now passes for root on Debian 12 and 13, and for an ordinary user on 13.

**Cost.** One or two more mounts, and one to three small files, for each container.
