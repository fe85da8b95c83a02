# N238: after a restoration, the next release deleted a task's changed files

**Found by** an independent tester of the fixes to volumes (a model). The tar archive had absolute member names.

**Cause.** The first fix of [N112](bug-N112-interrupted-restoration.md) gave the record a new time, and found the task's changes by comparing contents. tar reports a difference under the name
without its `/`, so every file counted as identical.

**Fix.** A restoration leaves the record alone, and lists only the restored files, with their own time. The comparison, which a first unpacking still needs, accepts both names.

**Test.** `TaskFeaturesTest.restorationChangesNothingAboutTheOtherFiles` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.
