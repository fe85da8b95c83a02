# N1963: `job run --wait` followed a recreated job

- **Found by** a model that tested clients.
- **Symptom.** Another client deleted and recreated the job between two polls. The command reported the new job's completion as its own, and exited with 0.
- **Cause.** `JobWatcher` compared only versions, which begin at 1 again after a purge.
- **Fix.** The result of a change and the job's detail both have `run_id`, and the watcher fails if they differ. The id is part of the stored result, so a repeated request gets the first one.
  Taking the id from the first poll would have needed no API change, but leaves the race before that poll. The entity tag does not serve, because it also changes in a forced recovery.
- **Cost.** A few bytes in each idempotency record, from feature level 5. A dispatch has no `run_id`, because the name of its child is not used again.
- **Tests.** `MockApiTest.watcherDoesNotFollowAnotherRunWithTheSameVersion`, which failed before the fix, and `JobHistoryApiTest.runIdTellsAVersionFromThatOfARecreatedJob`.
- **Rerun.** The case on real processes now holds.
