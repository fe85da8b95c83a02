# N1482: the simulator's progress checker rejected two documented outcomes

**Found by** the seeds of [the release check](release-seeds-0.4.0.md). The product is unchanged.

| Seed at ccec5f2d | What happened | Why it is right | The checker now accepts |
|---|---|---|---|
| -40008785 | A system job's rollout succeeded, and one worker kept an old task. The download failed everywhere, but the other workers already had the artifact | A system rollout passes one worker whose download fails | An artifact that fails on all workers, if the rollout has succeeded and the slot records the failed download |
| 40016737 | A slot of a failed rollout stayed empty, without a blocked reason. Its last task had the rollout's revision, from an earlier submission, and another version's rollout had stopped it | It was no canary, and the old version could not start | An empty slot whose task was stopped for another revision is not required to run the new one |

**Tests.** `DownloadTest.systemJobPassesTheOnlyWorkerThatLacksAnUnavailableArtifact` and `ProgressCheckerTest.slotThatAnotherVersionVacatedIsNoCanaryOfAFailedRollout` failed with the seeds' messages before.
