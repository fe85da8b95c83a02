# N18: after the upgrade, a volume that never existed is `missing`

**Found by** an independent tester of the operator's tools (a model). A job whose every start had failed under 0.2.0 stayed blocked. **Open.**

**Cause.** Version 0.2.0 does not record whether a volume's directory was created, so each of its volumes counts as created.

**Why it is not inferred.** A slot keeps only its last task's end. A slot whose starts all failed has the same record as one that wrote data, lost its disk, and then failed to start.
Creating the directory would start the second one empty, silently. `tiller volume delete --id ID` ends the wait, and loses nothing.

**Test.** `AssignmentSenderTest.volumeOfATaskThatNeverStartedMayBeCreated`, which is expected to fail.
