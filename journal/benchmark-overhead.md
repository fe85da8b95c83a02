# What the replayer and the simulated workers cost

**Problem.** They share the machine with the servers, and each had threads that would saturate below 10,000 realistic changes a second.

## Profile

`perf` on `mixed-wave --scale 0.1 --rate 4`, on a starved machine. CPU µs for a change:

| Process | Threads | Largest parts |
|---|---|---|
| Fleet, 826 | I/O 473; ZGC 274 | Unpacking launches 20%, ZGC's barriers 10%, system calls 9%, TLS 9% of the I/O threads. `worker.simulated` itself is under 5%; the rest is the real agent |
| Replayer, 471 | The client 231; `replay` 98 | Building and serializing a job is 56% of `replay`. The client's scan of its unanswered calls is 17% of its thread |

The checker runs after the load, and had a sixth of the replayer's samples. It was left alone.

So one client saturates near 4,000 requests a second, but was given 8,000; one thread built every request; and a fleet's threads followed only its workers.

## The fleet's heap

Scale 0.04 at `--rate 5`, four runs side by side on a starved machine. The JVM's fixed heap exaggerates the effect at this size.

| MiB for a worker | `ZTenuringThreshold` | ZGC, µs for a change |
|---|---|---|
| 1.25, as before | Default | 1,136 |
| 1.25 | 1 | 1,937 |
| **3, chosen** | Default | 310 |
| 3 | 1 | 298 |

A collector with pauses was not tried, because they would count as start latency.

## Threads, and a wrong guess

The guess was that spare threads cost nothing. `mixed-wave --scale 0.5 --rate 10 --duration 10`, alternately on a quiet machine of 32 vCPUs, two runs each (a third of each timed out):

| Commit | Fleet threads, clients | Changes/s | Fleet, µs for a change | Replayer |
|---|---|---|---|---|
| 99838971 | 8, 2 | 3,485; 3,388 | 1,963; 1,942 | 367; 356 |
| With the larger heap, and an encoding thread for each client | 32, 4 | 3,152; 2,767 | 2,172; 2,253 | 525; 534 |

**It was 14% slower.** The likely cause is that more threads batch less and wake more often. All processes together took 7.2 ms for a change, or 25 of the 32 vCPUs, so CPU time lowers the rate directly.

Threads are now sized to be nearly busy at the offered rate: one fleet thread for 700 requests a second, up to half of the cores, and one client for 4,000. That gives 14 and 3 in this run, and changes nothing at the wave's own rate. **This setting was not measured,** nor was the heap's gain at this scale.

## What remains

The CPU time for a change was not lowered. About 1,800 µs of the fleet's are in the agents' I/O threads, for 4.2 starts and as many stops, each sent on up to three connections. At that cost 10,000 changes a second need 20 cores for the workers.
Fewer messages to workers would lower both this and the servers' `worker-io`, their largest thread pool. `--with all` was not profiled.
