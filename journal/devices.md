# Devices

**Problem.** A task could not ask for a GPU. A process could open every device that its user could, and a container got none.

**Decision.** A device is handled like a port. The planner and the [ledger](reservation-ledger.md) see only amounts, and the controller picks the devices when it
writes the task (`Devices`, beside `Ports`). The task's record holds them, so they are free exactly when the slot's rule says that the task has ended. There is no
record or lease for a device, and nothing for a new leader to recover.

## Amounts

| Option | Verdict |
|---|---|
| One more integer, with the kind as a constraint | Not built. A worker with GPUs and network cards would count them together |
| A fixed table of kinds for the cluster | Not built. It needs a record, a limit and a way to retire a kind |
| A map from kind to count in `WorkerUsage` | Chosen. The empty map is one object, and each operation first compares with it. Holds, claims, victims and gangs needed no new code beyond their lists of resources |

- The planner's array of workers keeps its eight integers. A flag in it says whether to read the map.
- `Fit.coversDemand` tests only the kinds that a task demands. Otherwise a hold for two GPUs, which makes the free count negative, would keep out tasks that need none.
  Two callers had used it to ask "is any amount negative", and now say so.
- The choice reads the worker's tasks, not a derived set, so damage to a derived count cannot give a device away twice.
- A worker that offers a held device under another kind had one free by count and none by path. The job then had no blocked reason, because each plan fitted and each
  placement failed (`deviceThatChangesItsKindStaysInUse`). Such a device now leaves the worker's capacity until its task ends.
- Avoiding workers with devices is a rank between the job's affinities and its own tasks. A first search without those workers, as for unresponsive ones, would override `spread`.
  The price: on a cluster where every matching worker has devices, a plan for a job without one visits each of them once, as with an affinity.

## Access

| Option | Verdict |
|---|---|
| The devices cgroup | Needs root, and in version 2 a BPF program |
| Bind `/dev/null` over other tasks' devices | The open would succeed, and writes would vanish |
| Bind the node on itself with `nodev` | Chosen. The open fails with EACCES, also on a worker that is not root. The name stays in `/dev` |

A container's root is not the machine's, so it cannot open a bound node of mode 0660. A root worker therefore binds a new node that the task's user owns.
**The first attempt used `Files.copy`**, which I remembered to call `mknod` for a device. It read the device instead: the test's node was like `/dev/zero`, and filled the disk. It is now `cp --archive`.

A device is named by its node, not by its CDI name, so that one `--device` serves processes and containers. Its CDI device is the one with the fewest nodes among those that list it.
A node of another offered device is dropped from the edits. Not applied: `additionalGids`, which the task's own nodes make needless, and `intelRdt`. For a process, only the offered node is denied, not further nodes of its CDI device.

## Detection

`nvidia-smi -q -x` is the only form with both the memory and the minor number, and the minor number is not the index. If it fails at an agent's restart, as after a driver upgrade without a reboot,
the worker offers no GPU and loses its attributes.

**Nothing here has run on a real GPU.** On real processes, a script stood in for `nvidia-smi` and zero devices for the nodes: each task got its UUID, and could open only its own node.
Whether CUDA skips a GPU whose node answers EACCES, and whether NVIDIA's CDI hooks work in a user namespace, is untested.

## Cost for other jobs

`tiller-bench loop --scale 0.1` has no devices. Three alternate runs on a busy machine, before and after this change and [counted resources](cluster-resources.md), for each change of a job:

| | Before | After |
|---|---|---|
| Deciding, µs of the leader's thread | 201, 184, 170 | 194, 183, 176 |
| Planning, µs | 25.8, 23.6, 22.8 | 26.0, 24.2, 24.4 |
| Deciding, KB allocated | 78.0, 78.0, 77.9 | 79.1, 79.2, 79.1 |
| Applying, KB allocated | 53.1, 53.0, 52.9 | 54.0, 54.0, 54.0 |

The digests are equal. So the cost is not zero: 1.5 to 2% more allocation, probably the further references in tasks, workers and summaries, and 1 to 7% more time in the planner.
