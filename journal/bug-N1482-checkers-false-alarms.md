# N1482: the simulator rejected documented outcomes

**Found by** the seeds of [the release check](release-seeds-0.4.0.md). The product is unchanged.

| Seed | What happened | Why it is right | The simulator now accepts |
|---|---|---|---|
| -40008785 | A system job's rollout succeeded, and one worker kept an old task. The download failed everywhere, but the other workers already had the artifact | A system rollout passes one worker whose download fails | An artifact that fails on all workers, if the rollout has succeeded and the slot records the failed download |
| 40016737 | A slot of a failed rollout stayed empty, without a blocked reason. Its last task had the rollout's revision, from an earlier submission, and another version's rollout had stopped it | It was no canary, and the old version could not start | An empty slot whose task was stopped for another revision is not required to run the new one |
| 40037444 | A system job stayed blocked for 1.1 s of a disk stall, although it fitted | An earlier gang needed that room, and had its other task's room beside a hold on another worker | A gang's room includes what the holds of other jobs leave |
| 40049346 | A job stayed blocked for a few entries, although it fitted | Two earlier gangs each fitted beside it, but not both, and both then started | The shares of their room that earlier gangs need add up, as those of large jobs do |
| 40056678 | A leader read a job's content from a part that a fault had corrupted, and its `IOError` ended the run | A server [exits then](../docs/storage.md#job-contents), which the simulator did not model | That server crashes and restarts, if one of its files was corrupted |
| 40077093 | A job started where an earlier blocked job fitted | That job had victims elsewhere for all its tasks, and so [left](reservation-ledger.md) what a third job's victims had freed. The started job ranked between the two | Any job up to the rank of the worker's holder, not only the holder |
| -40114789 | A service's task on a silent worker outlasted its rollout, and the download for its successor then failed everywhere | A task keeps running while that download fails | The first row's case for a service too |
| -40036196, after the fix of [N455](bug-N455-quarantine-beside-canary.md) | A canary awaited its promotion in an extra slot | That is the fix | Such a task within `max_surge`, if the old version starts none |

**Left as it is.** In -40114195 at 37cef827, a partition placed a job while another recorded the ends that let an earlier job fit there. The log lists the ends first, so the checker saw an overtaking.
Freed capacity is [visible only after the join](../docs/architecture.md#partitioned-rounds), and the earlier job started in the same entry. The log does not mark partitions, and excusing every entry would hide real overtakings, so such a seed still fails.

**Tests.** `DownloadTest.systemJobPassesTheOnlyWorkerThatLacksAnUnavailableArtifact` and `ProgressCheckerTest.slotThatAnotherVersionVacatedIsNoCanaryOfAFailedRollout` failed with the seeds' messages before.
For the other rows, only the seeds were replayed, with the product of their commit and the new simulator. The seed of [N1484](bug-N1484-woken-gang-keeps-its-claim.md) still fails that way.
