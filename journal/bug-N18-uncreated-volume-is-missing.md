# N18: after the upgrade, a volume that never existed is `missing`

**Found by** an independent tester of the operator's tools (a model). A job whose every start had failed under 0.2.0 stayed blocked. **Open.**

**Cause.** Version 0.2.0 does not record whether a volume's directory was created, so each of its volumes counts as created.

**Why it is not inferred.** A slot keeps only its last task's end. A slot whose starts all failed has the same record as one that wrote data, lost its disk, and then failed to start.
Creating the directory would start the second one empty, silently. `tiller volume delete --id ID` ends the wait, and loses nothing.

**Attempt.** The job's record was examined for further evidence. `LegacyVolumeTest` runs both histories at the feature level of 0.2.0: in one the first task runs and fails, in the other it cannot start.
After two more failed starts, the slot and the job have equal records in both. A stable version proves that a task has run, but its absence proves nothing. The worker has no evidence either: in both histories it lacks the directory.
The records prove "never used" only while the slot's first task is also its last, which ends with the first restart.

**Cost.** None: the product is unchanged.

**Test.** `AssignmentSenderTest.volumeOfATaskThatNeverStartedMayBeCreated`, which is expected to fail.
