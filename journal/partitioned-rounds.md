# Partitioned rounds on the leader

**Problem.** One thread decided every change, at 246 to 335 µs each on real servers, so realistic jobs saturated the cluster at 3,200 changes a second
while a third of every machine was idle ([where-the-time-goes.md](where-the-time-goes.md)). The profile was flat. A prototype had shown that a fork-join over 16 partitions
of the jobs keeps the log format, but it had no fairness, quotas, repeated keys, preemption or consensus. [architecture.md](../docs/architecture.md#partitioned-rounds) describes the result.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| Which steps are serial | A test of the spec (system jobs, templates, dependencies, volumes and so on); or try, and repeat what throws | Try. A fork throws when it reads another partition's job or writes anything but jobs, and so does the parent while it is forked. New policy code needs no entry in a list, and a fault in one job's step takes the same path to the serial guard |
| Fair queue | One in each partition, as in the prototype; or one | One. Sixteen queues cannot give a flow one share. A flow pays an estimate at the step's turn and the difference after the join |
| Quotas and the state budget | Validate at the join, and repeat the round; or give each partition a sixteenth of what is left | A sixteenth. With validation, one namespace at its quota would make every round run twice |
| Refusals | In the partition; or serially | Serially. A refusal is final for its key, and another partition may have freed the quota |
| A pass that a command or report causes | Through the fair queue; or in the same round | In the same round, once for each job, unless the job already waits. It saves a barrier and the queue's work |
| Task ids | 256 for each partition and round, as in the prototype; or by the steps | By the steps. A new epoch's ids start at the wall time in microseconds, so ids must not be used up faster than a million a second; 4,096 for each round could be |
| A small round | A second mode; or the same list of steps, run serially | The same list. A barrier costs about 300 µs of CPU on a virtual machine, so the threshold is about ten changes |
| Shared chunks | Resend the rarely shared ones (13% more log); or let the join add a chunk that an earlier partition deleted | The join |

The prototype's **livelock** came from trying a rolled-back pass in its partition again. Here the repeat follows the join, serially, and a large job is bulk work, which is never partitioned.
A rollback restores the slot flags that the pass had cleared.

## Measurements

On a quiet virtual machine with 32 vCPUs. **Each row is one run.** The loop harness at full size, three processes side by side, with temporary timers; µs for a change:

| `tiller-bench loop` | Wall | Leader's thread | All threads | Submit and select | Route reports | Partitions | Join | Deferred calls | Serial steps |
|---|---|---|---|---|---|---|---|---|---|
| `--serial`, 50 changes a round | 206 | 203 | 205 | | | | | | |
| Partitioned, 50 | 130 | 109 | 291 | 13 | 7 | 52 | 21 | 19 | 18 |
| Partitioned, 20 | 153 | 138 | 305 | 16 | 7 | 54 | 28 | 21 | 26 |

That is 1.6 times, for 42% more CPU; the prototype's repeat on a busy host had 1.5 to 2.9 without a fair queue. **0.8% of the steps were repeated serially.** The serial steps include the small rounds.
Eight threads shorten the partitions' phase only about threefold. The likely cause, not confirmed, is that one update of 100 tasks takes as long as an average thread's whole part.

| `mixed-wave`, full size, 24 s | Changes/s | Leader's thread, µs for a change | Its partition threads | Steps repeated | Cores busy |
|---|---|---|---|---|---|
| 2,000/s offered | 1,999; a start p50 12 ms, p99 74, max 256 | 394, with one partitioned round a second | | | 21 |
| 8,000/s offered | **3,658** | 133, running 49% of the time | 192 | 1.1% | 26 |

Neither had a violation, an election or a failed join. **The target of 7,000 is missed.** A change costs the machine 7 ms of CPU: 2.0 in the simulated workers, and 0.9 to 1.05 in each server, of which the leader's decisions are a third.
At that cost 32 vCPUs allow 4,500 a second. The leader's thread alone would allow 7,500, which is a projection. The concurrent phases took 9 ms for a round of 57 changes, twice as long for a change as in the harness. Probably they wait for threads that compete with all the other processes.

What the partitions gain by themselves: one later commit with and without them, `mixed-wave --scale 0.5` for 12 s, in alternate runs.

| Offered | vCPUs that the host withheld | Partitioned | Serial | The leader's thread, µs for a change |
|---|---|---|---|---|
| 8,000/s | None | **5,255/s** | 3,747/s | 97, and 160 in partition threads; against 229 |
| 8,000/s | 6.7; 5.2 | 3,062/s, and **one healthy task stopped** | 2,797/s | 126, and 202; against 258 |
| 1,000/s | 0.2; 5.1 | A start p50 10.6 ms, p99 43 | p50 21.7, p99 94 | 528 against 559 |

So they gain 1.4 times on a quiet host and 1.1 on a busy one, where a round took 13 ms. At this scale 2.5% of the steps were repeated.
The run printed only the number of violations, so **the cause of that stop is unknown**. The pair at low load had unequal hosts, and shows only that the thread's cost is about the same; nearly all rounds are serial at such a load.
On separate servers of 8 vCPUs, one run reached 5,580 changes a second, against 3,165 for 0.3.0; that includes the other changes of this release. The seven partition threads ran for 0.7 cores there, and waited for a CPU for 1.5.

## Steps left to try

Fewer threads [gained nothing](cpu-for-a-change.md#what-gained-nothing). That page has further steps.

- Send the partition with each report from its gateway, which removes the routing.
- Create a request's evaluation, and match its early plan, in the partition: a third of the deferred calls.
- Test a freed worker against the system jobs' standing requests off the leader's thread.
- Overlap one round's join with the next round's partitions. Those read the workers and the queues, so it needs a snapshot of both.
- Hash and encode by partition. The encoder's thread took 57 µs for a change, a fifth of its time, so this was not built.

## What failed

- **Idempotency records written at the join**, as in the prototype. 28 of 300 simulator seeds failed: the model of jobs tells a user's revert from an automatic one by the record that follows the write.
  That order makes a log readable, so the partition now writes the record and the audit record. Only the allowance of protected keys (before the round) and the sealing of audit chunks (at the join) are shared.
- **A plan with a shortage ran at its turn, ahead of the round's reports**, and preempted for capacity that they freed. `NeedlessPreemptionTest` found it once the tests' reports went through partitions.
  Letting every such plan wait for the join raised the seeds with too many victims in `manyPreemptingJobsStopOnlyTheTasksThatTheyNeed` from 14 to 51 of 60. Now it waits only if the round has reports: 21 of 60.
- **Those 14 of 60 are on the serial path, and are an older bug, N960.** If two jobs await victims on one worker, the first takes the second's part too, and the second preempts again: 2 to 8 victims more than the 130 needed.
  Making `Holds.hasOwnVictims` read the queued holds halved the excess on the serial path, but changed no seed's outcome, and nothing on the partitioned path. Probably a plan, which that test does not guard, takes the capacity. It stays open.
- **Steps left over from the serial phase kept the fair queue waiting.** With 100 workers, nearly all plans of a heavy flow conflict, and a light flow's job then missed its two rounds. Plans and passes now return to the fair queue; only commands wait ahead of it.
- **Estimates that were never refunded** gave a light flow 1.26 to 1.31 times its share, because a returned step paid twice.
- **A second way into the fair queue.** `returnItem` repeated the bookkeeping of `addItem`. A concurrent change added a count of priorities to `addItem` only, the two merged without a conflict, and a busy leader threw while it replaced lost tasks (N1100; 6 of 3,000 seeds).

## Tests

The controller's tests run twice, the second time with every round partitioned; so does `CommandRoundsTest`. The simulator chooses by its seed: no round partitioned, every round, or those of three or more steps.
`PartitionedRoundsTest` has a test for each rule between partitions, and compares the digests on one and on four threads. The `round-*` patches in `simulator/safeguards` each remove one rule.
Four tests took the last task id for the number of tasks created, and now count those in the log.
