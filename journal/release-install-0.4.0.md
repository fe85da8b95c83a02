# Release check of 0.4.0: installation, the web UI and single sign-on

A tester who wrote none of these features followed the documents as a new user. Everything ran on one machine of 32 cores that was shared,
at a load of 80 to 400, so no time here is a measurement. Each check ran once unless it says otherwise.

## Bugs

All are fixed, each with a test that failed first.

| Id | Bug |
|---|---|
| [N1542](bug-N1542-http-1.0-over-tls.md) | The TLS port answered HTTP/1.0 with 501, so nginx with its default settings could not be put in front of it |
| [N1543, N1544](bug-N1543-task-listed-twice.md) | `job status` could list a task twice; `job stop` omitted the namespace |
| [N1545, N1546](bug-N1545-ui-cordon-and-devices.md) | The web UI hid the cordon buttons from the permission `drain`, and showed no devices |
| [N1541](bug-N1541-deleted-resource-in-use.md) | `resource delete` removed a resource in use without a warning |
| [N1540](bug-N1540-logout-without-subject.md) | A logout's audit record had no subject |

The tutorial was wrong in one step: a killed server is shown as `serving` for another second, which a pasted command sees. The manual had nothing on a proxy in front of the UI.

## What ran

| Check | Commit | Result |
|---|---|---|
| The README's `wave --scale auto`, in a fresh clone, pinned to 4 cores that others used too | ccec5f2d | Exit 0 after 4 min 14 s with the build. No violation, and no task that never started or was stopped. It missed the targets of latency (p99 6.0 s, max 11.1 s) and CPU |
| The README's local cluster, in a fresh clone | 11c4d6c8 | Passed. Maven's local repository was already filled |
| `bin/dist`, the archive in `/opt/tiller`, and the whole tutorial as an ordinary user | ccec5f2d, 11c4d6c8 | Passed, but for the step above. The archive has 81 MiB. A second `tiller dev` resumed with its secret |
| The examples `freight` (without the drain), `gang`, `autoscaler` and `containers`, the last with locally built images | ccec5f2d, 88c01875 | Passed |
| The shipped cache | ccec5f2d | Mapped by the servers of `tiller dev` and `tiller server`, also with `-Xmx31g`. A later build without the file said so, and started |
| The heap's limit | ccec5f2d | 28 GiB on a machine of 125 GiB, and 1.5 GiB with `-XX:MaxRAM=2g`. The budget then was 512 MiB, as documented. No cgroup limit was tried |
| `cluster init --sites --non-voters`: three voters and a non-voter, over TLS, without systemd | ccec5f2d | Passed, as did two rolling replacements of `/opt/tiller` with later builds |
| Every page of the UI in Chromium, through nginx with TLS on both sides, gzip and four servers in turn, with container tasks | 88c01875 | No script error. Logs with a sidecar, both usage charts, a release's Promote, Halt and Revert, and the buttons of jobs and workers worked. A job's own Promote was not clicked |
| The UI, `task exec -i`, `apply` and `backup` through nginx and HAProxy; one server paused for 24 s | 88c01875 | With nginx's default connect timeout the page was stale for the whole pause. With the 2 s of the manual's example, it was stale in none of four samples. Behind HAProxy with health checks it was in one |
| Keycloak 26: the UI's login and Sign out, and the CLI's code flow, device flow (accepted and denied), refused role and logout, all through nginx | 88c01875 | Passed. Deleting the provider revoked its tokens. Keycloak itself used plain HTTP on loopback |
| Devices in containers, with a CDI file and ordinary device nodes | ccec5f2d | The task read its own node, and got the file's further node, mount, variables and hook. The other device's node was absent, and so were all in a container without a device. A third task waited |
| A process with and without the device `/dev/full`, on a root worker and another | ccec5f2d | Opened; "Permission denied" |
| HAProxy ingress, through an update, two scalings, a restart, and another team's job coming and going | ccec5f2d | 6,721 requests, none failed. An overlapping route was refused |
| An array of 100,000 slots of 300 ms with `parallelism: 500`, under a quota of 500 cores, on three servers and 300 simulated workers | 88c01875 | Completed in 83 s, with at most 500 live tasks in 253 samples. A second run, with the leader killed after 25 s, took 66 s |
| `{{env.NAME}}`, `task list --failed`, and a restart of a task with a volume on a cordoned worker | c1afe3f7 | As documented |

Three idle container tasks were replaced during the minutes in which the machine had run out of memory, and every process stalled for up to 12 s at a time. Their leases probably ran out; that was not traced.

A read of the array's job costs a pass over its slots, 0.3 s here. Polling it up to ten times a second got 429 for 13 of 266 requests. `job restart --wait` was not affected.

## Nomad job files

Eight files were written for this check, from knowledge of Nomad's job specification, and imported at c1afe3f7. Nomad itself did not run them. Six had no line "not imported".
Their nine jobs ran on real workers, after three kinds of edit: the test registry's secret, a listen address because two workers shared a machine, and the removal of `${meta.rack}`.
The second incomplete file ran with a template left unconverted.

| Finding | Reported by the importer | At 00156faf |
|---|---|---|
| Text inside `{{ with nomadService "api" }}` became unconditional, so without an instance a file would have `URL=http://:` in place of no line. Seen in the result, not run | No | Fixed; run with and without an instance |
| `NOMAD_ALLOC_NAME` became `multi-a[0]`, not `multi.a[0]` | No | Fixed |
| `{{ env "X" }}` of an unset variable, or of one from an env file, leaves the whole template unconverted | Yes | Remains |
| `${meta.rack}` in `args` has no value | Yes | Remains |
| The note on a check's `task` gives discovery as its reason | Yes, with the wrong reason | Gone for this file |

## Not checked

- **A real GPU.** No machine with one could be obtained, in three attempts. Detection by `nvidia-smi`, and CUDA in a task, are still tested only against a written sample and ordinary device nodes.
- `tiller train` in an installed archive, and browsers other than Chromium.
