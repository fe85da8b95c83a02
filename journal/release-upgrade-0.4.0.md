# Release check of 0.4.0: upgrades, old data and systemd

A model that had not written the code ran these checks on real processes. The machine had 32 cores and a load average of 85 to 230 from other work, so no latency here is a measurement.

**Result.** No check lost data. The upgrade stopped no task, except in one run in which the machine ran out of memory. Two messages of the CLI were wrong:
[N1500](bug-N1500-rotation-beside-an-old-server.md) and [N1501](bug-N1501-key-after-a-successful-exec.md). Several steps in the manual were incomplete.

## `bin/check-upgrade` from `5d4f8d9b`

Both runs had scale 0.05, not the default of 0.25, and heaps of 1.5 GB. Neither had a violation, a failed request or a stopped task.

| Commit | Start latency in ms: p50, p99, max | Note |
|---|---|---|
| `3100b1aa` | 35, 1,412, 3,154 | |
| `37cef827` | 1,733, 10,666, 15,390 | Beside the full test suite. Servers logged that they did not run for up to 3.6 s. Not repeated on an idle machine |

## A rolling upgrade with real workers

Five servers and four workers of 0.3.0 used TLS, and leases of 20 s. They ran 31 long-lived tasks, with volumes, secrets, templates that signal and that restart, containers with forwarded ports
and sidecars, and an artifact in a volume. Two jobs had canaries, one had a slow rollout, one had a failing rollout, and one had a schedule. Three clients submitted about 10 jobs a second.

1. Two servers were upgraded. The old leader was killed, and a third server upgraded.
2. The new leader was killed and returned to 0.3.0, and then all were upgraded. The leader was killed again.
3. One server was started with 0.3.0 at feature level 4. It stayed out of service with `snapshot formatVersion=6 is not supported`, and recovered under 0.4.0.
4. The agents were upgraded, the canaries promoted, and the supervisors replaced by drains.
5. The CA, the secrets key and the signing key were rotated, and then every server and agent restarted.

| Commit | Further steps | Acknowledged jobs, all read back equal | Long-lived tasks stopped, other than by a drain or promotion |
|---|---|---|---|
| `ccec5f2d` | | 7,516 | None until the third drain. The machine then ran out of memory (load 818), processes stalled for seconds at a time during three minutes, and leases expired |
| `3100b1aa` | An emptied server of each version fetches from a leader of the other. A fifth, draining worker is killed | 7,716 | None. The killed worker's task was replaced |
| `ef6a1419` | The same, and the running supervisors' installation is deleted and replaced | 7,803 | None |

In each run the volumes' rows had no gap, templates followed their secret in each phase, and the failing rollout was reverted. That revert came after 240 to 280 s instead of 150 s, because a new leader restarts the deadline below feature level 4.

The new features were tried through an upgraded server:

| Feature | Beside a server of 0.3.0 | Workers of 0.3.0 | New agents, old supervisors |
|---|---|---|---|
| Gangs, arrays, releases, identity, seats, labels, affinities, cordons | Refused, naming the version | Work | Work |
| Devices, `args`, `cpu_limit`, env files, references in `env` or a template | Refused, naming the version | `blocked`, naming the capability | The same |
| `task top`, `task exec -t` | Name the old supervisor | The same | The same |
| Rotation of the secrets key or the signing key | Refused | Works | Works |
| Rotation of the CA | Refused | `--finish` is refused, naming the workers | Works |
| `TILLER_COUNT` | **Absent without an error** | The same | The same |

With new supervisors, all worked. `TILLER_COUNT` is left to the changelog: a capability would have to guess from a script's text whether it uses the variable.

## Data and backups of each release

Each release's own programs ran three servers and three workers. They wrote services with histories, a waiting canary, system and batch jobs, schedules, dispatches, dependencies, tokens and a drain,
partly in a snapshot and partly in the log. From 0.2.0 on they also wrote namespaces, secrets, templates, volumes, artifacts and containers. The servers were killed, and their API's responses compared with those of 0.4.0,
once on the same directories and once after a restore. The runs on `ccec5f2d` and `37cef827` had the same kinds of difference.

| Release | Values compared |
|---|---|
| 0.1.0, `0d94a6b` | 13,300 |
| 0.2.0, `3d02ebf` | 10,002 |
| 0.3.0, `5d4f8d9b` | 10,114 |

| Difference, apart from new fields | Why |
|---|---|
| `${NAME}` in `env` is shown as `$${NAME}`, and a batch job's `attempts: 0` as -1 | The new syntax for the same meaning. The tasks' output was unchanged |
| Tasks are `unknown` or stopped, counts are lower, and a blocked reason has other words | The workers were off, and a restore ends all tasks and tokens |
| Stopped tasks that are not the last of their slot are gone | They are listed only while their events are retained |
| From 0.2.0, a task with a host volume is stopped as `worker_ineligible` | Presumably its worker's old record offers the volume to no namespace. It ran again under the new agent |

New agents then started on the old workers' directories, and the tasks printed the same secrets and volume contents as before. Submitted again, every job was `unchanged`, except the two with `${NAME}` and `attempts: 0`. The CA and the secrets key of each cluster were rotated.

The repository had fixtures of all three releases. `server-0.4.0.zip` is new. The earlier ones have no secret, volume or namespace and are checked by job name, so this one also stores its release's responses, which the test compares field by field.
The header versions in `docs/storage.md` match the source. The state's own versions, 1 to 6, were undocumented.

## The upgrade steps

| Step | What was wrong |
|---|---|
| `--device gpu=` | It was listed before the upgrade, but an agent of 0.3.0 exits on that option |
| `$${NAME}` and `attempts: unlimited` | 0.3.0 knows neither, so job files can change only after the servers |
| `${NAME}` in `env` | An unchanged file, submitted between the servers' and the supervisors' upgrades, stopped its task and left it `blocked`. That is how any update that fits on no worker behaves; the step now says so |
| Skipping 0.3.0 | The supervisors must stop too, or the new agent refuses to start |
| The backup timer | It lacked its user, and a readable `ca.pem`, on a machine that is not a server |

Not run on real processes: the steps for GPUs, CPU weights, open files, the heap's limit, `release-hold` with workers off, `volume adopt`, `job run` beside a crash loop, and the Java client.

## `bin/check-systemd`

It now also checks these on cgroup version 2, for a process and a container, on a root worker and a user unit: bursts to `cpu_limit` and `memory_limit`, throttling, peak memory, kills for memory, `task top`, a worker's metrics, and devices.
The shipped timer writes a backup, which is restored. A spinning task with `cpu_limit: 200m` showed 195 to 205m and 100% throttling, and a buffer of 100 MiB a peak of 101 to 111 MiB.

| Commit | Result, on Debian 12 with AppArmor |
|---|---|
| `ccec5f2d` | Failed at the first new check, for an unset variable in that check. A second machine with only the new checks was stopped for lack of memory |
| `ccec5f2d` | All 33 checks passed in 27 minutes, in a copy of the script that continues after a failure and has a longer timeout |
| `ef6a1419` | All 33 passed in 24 minutes, with the script as it is |
