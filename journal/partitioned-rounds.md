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

## What failed

- **Idempotency records written at the join**, as in the prototype. 28 of 300 simulator seeds failed: the model of jobs tells a user's revert from an automatic one by the record that follows the write.
  That order makes a log readable, so the partition now writes the record and the audit record. Only the allowance of protected keys (before the round) and the sealing of audit chunks (at the join) are shared.
- **A plan with a shortage ran at its turn, ahead of the round's reports**, and preempted for capacity that they freed. `NeedlessPreemptionTest` found it once the tests' reports went through partitions.
  Letting every such plan wait for the join raised the seeds with too many victims in `manyPreemptingJobsStopOnlyTheTasksThatTheyNeed` from 14 to 51 of 60. Now it waits only if the round has reports: 21 of 60.
- **Those 14 of 60 are on the serial path, and are an older bug, N960.** If two jobs await victims on one worker, the first takes the second's part too, and the second preempts again: 2 to 8 victims more than the 130 needed.
  Making `Holds.hasOwnVictims` read the queued holds halved the excess on the serial path, but changed no seed's outcome, and nothing on the partitioned path. Probably a plan, which that test does not guard, takes the capacity. It stays open.
- **Steps left over from the serial phase kept the fair queue waiting.** With 100 workers, nearly all plans of a heavy flow conflict, and a light flow's job then missed its two rounds. Plans and passes now return to the fair queue; only commands wait ahead of it.
- **Estimates that were never refunded** gave a light flow 1.26 to 1.31 times its share, because a returned step paid twice.

## Tests

The controller's tests run twice, the second time with every round partitioned; so does `CommandRoundsTest`. The simulator chooses by its seed: no round partitioned, every round, or those of three or more steps.
`PartitionedRoundsTest` has a test for each rule between partitions, and compares the digests on one and on four threads. The `round-*` patches in `simulator/safeguards` each remove one rule.
Four tests took the last task id for the number of tasks created, and now count those in the log.
