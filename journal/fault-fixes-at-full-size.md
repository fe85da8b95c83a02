# The fixes for N90 and N700 to N704 at full size

**Question.** Client retries, adaptive timeouts, bounded exclusion, connection limits and probes of silent workers were tested only at small scale, on an overloaded machine.
One run there had 12,154 unexplained violations. On that machine the simulated workers starve the servers, so it cannot tell a defect from starvation. On separate machines:

1. Is `mixed-wave` at full size correct with these changes, and what do they cost: without a fault, when the leader loses power, and when a quarter of the workers is cut off?
2. In N703's own case, 50,000 workers on ten servers, does every worker get a connection and does the setup finish? How many exclusions and elections are there?

## Method

Shared virtual machines as in [where the time goes](where-the-time-goes.md), with trained servers and a new cluster for each run. *Base* is `5d4f8d9b`, and *new* is `7795e328`.
*Sampled* adds the fix of [N890](bug-N890-probes-of-whole-datacenters.md), with its period in seconds. All but the base had a temporary counter of probes; those below exclude the ones that only measure a round trip.
Every run is listed, but one that was stopped unread to change that period. **Each row is one run**, and steal time differs widely, so only large differences mean anything. Times are in ms.

## `mixed-wave`

The runs took place in this order: new and base alternately for the three cases, then the sampled ones. CPU is the sum of the five servers' JVMs during the wave.

| Case | Version | Start: p50, p99, max | Violations | Elections: setup, wave | Exclusions: setup, wave | Cores | Probes: setup, wave | Steal, %: servers; workers' hosts |
|---|---|---|---|---|---|---|---|---|
| No fault | Base | 22, 97, 308 | 0 | 1, 0 | 6, 1 | 10.3 | | 3 to 18; 2 to 16 |
| | New | 28, 163, 695 | 0 | 1, 0 | 1, 2 | 10.3 | 99,658, 9,919 | 7 to 34; 8 to 16 |
| | Sampled, 15 | 19, 84, 228 | 0 | 0, 0 | 0, 0 | 11.0 | 64,141, 2,772 | 4 to 16; 3 to 15 |
| The leader loses power for 10 s | Base, at 24 s | 43, 651, 3,226 | 0 | 0, 1 | 3, 0 | 10.6 | | 7 to 23; 4 to 7 |
| | New, at 16 s | 23, 649, 3,098 | 0 | 0, 1 | 0, 0 | 10.8 | 195,258, 5,411 | 1 to 33; 1 to 3 |
| 2,000 workers are cut off for 40 s | Base | 413, 21,756, 47,933 | 72,985 | 0, 0 | 4, 3 | 11.0 | | 3 to 37; 2 to 8 |
| | New | 72, 19,611, 45,951 | 73,002 | 0, 0 | 3, 0 | 11.5 | 123,890, 56,298 | 4 to 29; 2 to 6 |
| | Sampled, 60 | 36, 19,580, 45,046 | 73,665 | 0, 0 | 1, 0 | 11.4 | 59,327, 13,663 | 2 to 16; 2 to 6 |
| | Sampled, 15 | 70, 20,281, 47,373 | 73,402 | 0, 0 | 2, 0 | 11.5 | 71,537, 48,120 | 5 to 18; 1 to 12 |

The new version was slower than the base without a fault. Its slowest starts came while a server with 34% steal time was excluded, and that wave had no probe timeout. One pair cannot separate that from a cost.
The 12,154 violations did not recur, and remain unexplained.

**The cut.** The checker does not know the fault, so `worker_faulted` is 0 and it reports violations. The table is from `--records`. New tasks are those of jobs that were created in the 9 s after the cut, and then not changed for 10 s.

| Version | New tasks that waited over 10 s | The last of them, after the cut | Leases expired | Other stops | Other violations |
|---|---|---|---|---|---|
| Base | 362 of 4,959 | 5.35 s | 72,985 | 0 | |
| New | 64 of 4,990 | 0.70 s | 72,681 | 320 | 1 `budget_exceeded` |
| Sampled, 60 | 151 of 5,000 | 2.87 s | 73,356 | 307 | 2 `budget_exceeded` |
| Sampled, 15 | 93 of 4,992 | 1.06 s | 73,213 | 184 | 5 `needless_extra_slot` |

- Leases expired on exactly 2,000 workers, 15 to 18 s after the cut. That is right.
- The other stops look like preemptions, which the checker calls needless because it counts the lost workers' capacity. I examined the 179 of two runs that were in jobs without a change.
  They came 33 s or more after the cut, when the rest was full. For 177 a task of higher priority started on that worker within seconds; the other two had the lowest priority. Why the base had none is not traced.
- The one `budget_exceeded` that I read was a job of the lowest priority that lost both tasks in those seconds.
- The two jobs with a `needless_extra_slot` that I read (four of the five) each had an earlier extra task on a lost worker, which could not be stopped.

## `large-fleet`

Ten servers and a replayer of 8 vCPUs, and ten hosts of workers with 6. Default settings. These ran at the same time as the runs above, on other machines. The base was not run.

| Version, fault | All 50,000 ready; setup | Start: p50, p99, max | Healthy tasks stopped | Unrequested elections | Exclusions; most at once | Probes: setup, wave | Steal in the wave, %: servers; workers' hosts |
|---|---|---|---|---|---|---|---|
| New, none | 58 s; 148 s | 23, 177, 1,249 | 0 | 0 | 6; 2 | 2,126,736, 322,359 | 1 to 40; 2 to 58 |
| New, the leader loses power | 74 s; 162 s | 23, 236, 566 | **24, in the setup** | 0 | 4; 2 | 8,086,292, 456,414 | 2 to 32; 2 to 60 |
| Sampled, 60; none in the wave | 43 s; 101 s | 14, 65, 196 | 0 | 0 | 4; 3 | 42,501, 4,100 | 0 to 23; 1 to 57 |

Elections and exclusions count from the replayer's start to the end of the wave. The third run's power loss came 11 s after its wave. Its 98 timeouts never reached the limit of probes, so the period did not matter.

N703 did not recur: every worker connected, and every setup finished. In the first run five of the exclusions were of the server with 40% steal time, and the others held at most 16,900 of their 17,952 connections.
In the second they reached that limit after the wave, with one server excluded and the old leader restarted, and no task stopped for it.

## Open

- **N891.** After the leader's power loss the slowest start takes 3.1 s, as on the base, although the failover takes 0.3 s. The ten slowest were changes of one job, which waited for their acknowledgements; the run had 112 responses of 429.
  So N700's fix does not explain these stalls. It has since been [traced and partly fixed](bug-N891-burst-of-one-job-waits-many-turns.md).
- The 24 stopped tasks were those of one worker. [N890](bug-N890-probes-of-whole-datacenters.md) may have caused that; one clean run since does not show it.
- After the replayer had ended and its workers were gone, the leader changed two or three times in both runs of the new `large-fleet`. I was then copying logs from the servers, and once training a build on them. Not traced.

## One machine, three alternate runs

`mixed-wave` at full size on an otherwise idle virtual machine of 32 cores: the base against `0cffca06`, which has the fixes and the moved packages. No run had a violation, a stopped healthy task or an election.

| Run | Version | Start: p50, p99, max | Changes/s | CPU-seconds per 1,000 placements | Seconds for which the vCPUs waited for the host |
|---|---|---|---|---|---|
| 1 | Base | 8,137, 28,457, 32,221 | 1,364 | 2.31 | 2,321 |
| 2 | New | 49, 450, 1,215 | 2,000 | 1.83 | 995 |
| 3 | Base | 14, 143, 333 | 1,999 | 1.80 | 363 |
| 4 | New | 8, 43, 134 | 2,000 | 1.74 | 28 |
| 5 | Base | 11, 58, 156 | 2,000 | 1.88 | 27 |
| 6 | New | 9, 54, 227 | 2,000 | 1.86 | 18 |

Latency follows the host's contention, which fell with every run. The last three runs had equal conditions, and show no cost of the fixes and no gain.
