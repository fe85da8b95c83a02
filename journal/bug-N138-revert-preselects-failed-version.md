# N138: the Revert dialog preselected a failed version

**Found by.** An independent tester of the scheduler (a model).

**Symptom.** Version 2 failed without `auto_revert`, and version 3 succeeded. The dialog preselected 2.

**Cause.** It took every earlier version for good unless it knew of a failure, but the history records only the latest success.

**Fix.** It preselects only the stable version, or the one that the stable version restored. Otherwise the user must select one.

**Test.** `WebUiTest.revertPreselectsNoVersionWhoseOutcomeIsUnknown`.

**Cost.** None.
