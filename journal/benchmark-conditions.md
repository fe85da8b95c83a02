# Conditions, slow servers and link delay in the benchmarks

The wave ran on a quiet cluster, over loopback, with servers that were either well or dead. Two of six other workloads
stalled every job for tens of seconds, and on real machines the p99 was twelve times that of one machine. The harness
could show neither.

## What the released code does

Commit 0d94a6b with only the harness changed, seed 31, one run each. The machine's 32 cores were shared with builds and
tests, so the load average is given before and after each run. **These figures show which runs stall; they are not
benchmark results.** Times are in ms. `start` is p50 / p99 / max of the other jobs.

| `wave --with` | Scale | Load | `start` | The condition's own work |
|---|---|---|---|---|
| `drain` | 1 | 9, 26 | 5,385 / 19,026 / 32,008 | A drain was not done when it was cancelled after 35 s |
| `blocked-jobs` | 1 | 40, 18 | 50,423 / 115,203 / 131,035 | Reason after up to 17,744; start up to 86,077 after the worker joined |
| `regexps` | 1 | 45, 41 | Cut off after 330 s, with about 50,000 of 153,000 requests answered | |
| `large-jobs` | 0.1 | 43, 29 | 5 / 1,993 / 4,506 | 42,823 placements/s |
| `chain` | 1 | 34, 45 | 7 / 6,196 / 10,874 | Accepted in 9,873 |
| `crash-loop` | 1 | 18, 36 | 10 / 265 / 1,717 | 9,377 restarts/s |
| `hot-job` | 1 | 37, 98 | Cut off after 330 s | Sent one at a time, the job took 130 to 170 changes a second |
| `readers` | 1 | 67, 66 | 219 / 7,776 / 18,970 | First byte after up to 54,368; `/metrics` 50,257; one server completed no response in time |
| `full-cluster` | 1 | 47, 44 | 7 / 164 / 1,034 | |

| Scenario | Scale | Load | `start` | Also |
|---|---|---|---|---|
| `wave-on-network` | 1 | 66, 69 | 107 / 2,354 / 6,951 | |
| `slow-network` | 0.25 | 60, 73 | 160 / 2,590 / 7,016 | No election |
| `slow-leader` | 1 | 98, 67 | 36 / 9,059 / 20,230 | p99 12,514 from 2 s into a fault; one election in three faults |
| `slow-follower` | 0.25 | 48, 61 | 11 / 155 / 705 | p99 178 from 2 s into a fault |
| `two-server-loss` | 1 | 44, 43 | 16 / 709 / 3,568 | |
| `full-restart` | 0.25 | 26, 53 | 12 / 7,955 / 11,174 | Serving after 7,839; no lease expired |
| `large-specs` | 0.25 | 70, 46 | 5 / 36 / 187 | 1,458 MiB of live heap at a quarter of the size; serving after 10,046 |

No run that finished had a violation.

## Each condition is another user

The replayer has a window of 4,096 unanswered requests, and blocks when it is full. A chain of 10,000 jobs would fill it
and delay the other jobs inside the harness. A 429 also makes the Java client queue all its writes. So each condition
has its own client, window and sending thread. They share the token, which is the harder case for the servers.

That was not enough: the wave still waited for its window on the thread that replays the trace, so every condition's requests were late
whenever the wave's were. Under `all` on ten machines the median delay was 4.0 s, and the probe measured the replayer. Now a request of the wave that finds
its window full waits on a thread of its own.

Readers use the JDK's HTTP client, because the Java client hides a 429 and the time of the first byte. The wave's jobs
have no ports, so discovery would have scanned everything and returned nothing; the condition adds 20,000 targets.

## Conditions must not compete for capacity

- `large-jobs` first had tasks of 5 millicores, 6% of the CPU. With the drain, at a twentieth of the size, the cluster
  was then 97% full and the other jobs waited for preemptions, which says nothing about the leader's thread. Tasks now
  take 1 millicore.
- A queue of small waiting jobs fills a cluster to 100%, and one of large jobs takes the emptiest workers. To stay at
  95%, half of the queue takes turns in one zone, and half needs a whole worker while a system task runs on each. A run
  with `full-cluster` and all other conditions preempted 7,888 tasks, so `all` leaves it out.

## What counts as a wait

**Superseded tasks.** When changes are sent without waiting, a busy job's task is superseded a millisecond after it was
asked for. Ending its sample there would add thousands of 1 ms samples, and lower the percentiles just when a job never
gets a task. The sample therefore runs until the slot's next task starts, or until the removal of the slot is acknowledged.

**Blocked tasks.** "Fits nowhere" alone would hide a task that should have preempted. A task counts as `blocked` only
if it also fits nowhere without the tasks of lower priority. Otherwise it still counts as never started.

**Drains.** One job can have hundreds of tasks on the drained racks, and moves them one at a time. `drain_excess_ms`
allows 20 ms for each move of the job that has the most.

`drain_ms` is infinite in `wave --with zone-loss,drain`, and neither the servers nor the figure are wrong. The two conditions leave 84% of the workers for
85% of the CPU. In one run at `--scale 0.1 --rate 0.5 --seed 5`, 1,544 tasks had to move. 220 were left at 13 s, 203 at 29 s, just before the leases expired, and
30 at 44 s, a second before the first drain was cancelled. Those 30 belonged to two jobs of priority 20. Each had an unavailable slot in every second from 13 to 44 s, so `max_unavailable: 1`
forbade a move, as documented. Leaving such waits out of the figure was rejected: the drain did not finish, and this combination has no target.

## Link delay without netem

The test machine's kernel has no `sch_netem`, and CI cannot be assumed to have it. A proxy for every link would double
16,000 worker connections. Servers therefore delay their own peer and worker connections, in a Netty handler next to the
socket, and only the replayer's few HTTP connections pass through a proxy. The proxy also lets a fault delay or cut off
clients, which `isolate` never did. The cost is that the timers run on the servers' event loops, and that nothing models
packet loss or a congestion window.

`slow_cpu` needs no hook in the server: a task on the replica's executor sleeps four times the CPU time that the thread
has used since the task last ran.

## The client's timeout

The client pipelines a job's changes only under keys that it generates, so the replayer cannot repeat a change that the
client gave up. It sets a timeout of an hour instead, and counts a call that takes longer than the default 15 s as failed.
`--serial-changes` keeps the earlier sender, with its own keys.

## Checking budgets without the servers' view

Workers' records show when a task stopped, not when the servers decided it. But if several slots are empty at one moment
because of a rollout or a drain, the servers emptied one of them last, and then knew of all the others. So the number
that is empty at once must be within the limit, whatever the delays. Slots that are empty for other reasons count only
after 5 s, and a stopped task counts as healthy only if it had run for 5 s. The check therefore misses a violation among
tasks that have just started; the simulator, which sees the state, has to find those.

Starvation has the same difficulty: a planner's snapshot may lack a waiting job, so one overtaking is a race. The
checker wants it in five different seconds, by tasks at least as large, while the waiting task fitted nowhere. It does
not check that capacity is accumulated for a large task behind small ones.

`long-lease` at a twentieth of the size had no stopped task in two minutes without servers, and every job had its full
count 20.1 s after it lost its workers.

## Namespaces, the probe and real packet loss

Shares are by namespace, so a condition that used the wave's token could not show them. Generated traces now give each
condition a namespace and a token. That is a field of `configure`, because the traces of other programs may name conditions
that are no valid namespace, or depend on jobs across them. Plain `wave` stays in `default`, so its figures remain comparable.

The first `mixed-wave` left 8% of its slots empty, and a system job with a template was "running" with no task. We
suspected the secrets key, and then our template. The benchmark's workers had never reported `capability.inputs`, so no
benchmark had ever run a secret or a template.

A rendered file's age could be measured by sending each version to the replayer, but `templates` has 8,000 files of 100 KB. A fleet
sends only the highest task id in the file. Ids increase, so the file is stale from the first start of a higher id. That misses a
file that is stale only by a removal; in a rollout a start follows each removal at once.

For packet loss we considered a namespace and a veth pair for each server. Their addresses would not be loopback, so the HTTP API
would use TLS, and the other three faults of the scenario would change too. Instead the whole run moves into one namespace, and nftables
recognizes a server's sockets by their group id. Ports would not do, since a server also opens connections. The rule marks on output and
drops on input, so the sender learns of a loss only as it would on a network.

## What the benchmark itself cost

Profiles of the replayer and the fleets at full size showed five faults. Only the first was timed again.

| Fault | Its cost | Change |
|---|---|---|
| A fleet of `mixed-wave` keeps 2.3 GiB, above its collector's soft limit | 1.7 to 1.9 cores for each fleet; afterwards 0.4 to 1.0 | Local fleets get 1.25 MiB for each worker |
| The fleets' and the client's threads faulted in their heaps | 8% of the fleets' threads | Both heaps are pre-touched. On a host with slow page faults that takes 85 s in `large-fleet` |
| A blocked link was polled every 20 ms | 7% of the fleets' threads in `all` | 200 ms for a worker's link |
| The agent counted a rendered file's bytes character by character, twice | 24% of the fleets' threads in `all` | Once, with the vectorized encoder |
| `readers` listed workers with `namespace=*` | A third of its list loops got 400, so **earlier runs with `readers` or `all` had less load than documented** | The parameter is omitted, and a test counts failed reads |
