# Containers, sidecars and artifacts

## Problem

Of 644 public Nomad job files, 77% name an image, and 8% could be expressed in Tiller. A container must still die by its
lease when the agent and the supervisor are paused, and a slow registry must delay nothing else.

## The runtime

| Option | Result |
|---|---|
| Docker, containerd or podman | A daemon or `conmon` owns the container, outside the supervisor's PID namespace. The kernel timer would not reach it. |
| crun 1.8 | Refuses a machine with hybrid cgroups. |
| **`runc run`, in the foreground below `task-init.sh`** | Chosen. It is one more command in the existing sandbox, so leases, kills and logs needed no new code. |

"No state left" comes from where things are, not from cleanup code, which SIGKILL would skip. The overlay and runc's state
directory are mounts in the task's mount namespace. runc creates no cgroup: it sees `/sys/fs/cgroup` read-only, and with
`--rootless=true` it accepts that, so the container stays in the task's cgroup. The first attempt covered the directory with an
empty tmpfs; runc then failed with `mkdir /sys/fs/cgroup/cpuset/t1: no such file or directory`.

A `poststart` hook that printed the "started" line worked with runc 1.1. It was dropped, because the OCI specification lets the
hook run after the program, whose output could then come first. The supervisor polls for runc's PID file.

A hanging health check outlived its timeout: `runc exec` starts it in a new session, so `timeout` kills only runc. The wrapper now kills
that session. Its first version still leaked the process in `ContainerTest`. It shared one PID file between checks, and could get SIGPIPE once
the supervisor had stopped reading; both were changed at once, so which one it was is not known.

## Users

Without a user namespace, a `deploy` token would have become uid 0 on every worker, with a writable host volume to leave a set-user-ID
file in. The container's root is therefore the task user, and its other ids lie in a range that nothing else assigns. Images are unpacked
with those ids once, so a start needs no `chown` and no id-mapped mount. The price: on the worker's network a container cannot
bind ports below 1024, and needs `to`.

## Fixed ports

| Option | Result |
|---|---|
| A bridge and DNAT rules | Needs root, and the rules survive a killed supervisor. |
| A proxy in the supervisor | Puts the tasks' traffic in the process that enforces leases. |
| slirp4netns | Not tried: ports are added through a control socket after its start. |
| **pasta** | Chosen. One process in the task's namespaces, configured by its arguments. |

Three things were not obvious. pasta drops its privileges before it opens `/proc/PID/ns/net`, so the namespace is a bind mount.
By default it copies the worker's address into the namespace, where the task could then not reach other tasks of the same worker. And it accepts a
connection before it tries the task, so a TCP check would always pass; the check also looks for a listening socket in the namespace.

## Tags

Resolving a tag on each worker would let one version run two images. The CLI cannot do it either, since other clients use the API. So the
server that takes the request runs `skopeo`. Results are not cached: a pipeline pushes a tag and submits within a second.

## Several commands

Each command has its own sandbox, and all sandboxes of a task are built before the first command runs. Otherwise an init command could
replace a volume's mount point with a symbolic link, which `mount` would follow as root. For the same reason a task without an image cannot
have a volume in `/usr` or `/etc`: `setpriv` runs from there with privileges.

Archives are unpacked by `tar` or `unzip` as one more such command. A library in the supervisor would have had to check paths, links,
devices and modes itself, as root.

## Capabilities

A capability is a worker attribute, and the parser adds a constraint for each one that a job requires. The planner, preemption, system jobs
and blocked reasons needed no change, and jobs without the new fields pay nothing. A spec without them keeps its bytes, so an upgrade
replaces no task.

## The disk limit

Project quotas need root and a prepared file system, and a loop device needs root and leaves state. The supervisor measures with `du`, as
the kubelet does by default. A task can overshoot by what it writes between two measurements.
