# N1803 = N1783: a stopping task lost its version, and its JWT expired

- **Found by** two models, which tested an aged cluster and the guards between namespaces.
- **Symptom.** A task within a long `stop_timeout` got no new JWT, secret or template after six updates of its job (N1803), or after the job was purged and submitted again (N1783).
- **Cause.** Servers render a task's inputs from its version. `JobVersions` looked only at each slot's newest task before it deleted a version, and deleted all of a purged job's.
- **Fix.** `isNeededByTask` also visits the predecessors that have started or have inputs. (With all of them, 18 rapid updates kept 14 versions, 7 for tasks that never ran.)
  A job that replaces a purged one keeps, under negative numbers, the versions that live tasks with inputs still need (feature level 5).
  Only `JobState.findTaskVersion`, which the input code calls, finds them by revision. `getHistory` and `findRevision` omit them, so they cannot be listed, restored or started.
- **Options.** Continuing the purged job's numbers would show its history in the new job. A new record type would need its own snapshot, digest, budget and chunk references.
  A cache in the gateway would not survive a restart or a change of server.
- **Cost.** Such a version counts toward the state budget until the job's first new version after the task's exit, or its deletion.
- **Tests.** `JobHistoryTest`: `historyKeepsTheVersionOfAStoppingPredecessor`, `stoppingTaskOfAPurgedJobKeepsItsVersionUntilItHasExited` and `versionOfAPurgedJobIsNoPartOfTheNewJobsHistory`.
  `IdentityInputsTest.stoppingTaskOfARecreatedJobGetsItsJwtAndTemplates` and `stoppingTaskGetsItsJwtAfterManyUpdates` show the renewal.
  `stoppingTaskOfADroppedRevisionGetsNoJwt` (N1401) used N1803 to drop a revision. It now purges the job at feature level 4, with the same assertions.
- **Rerun.** The case on real processes now holds.
