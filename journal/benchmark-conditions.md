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
