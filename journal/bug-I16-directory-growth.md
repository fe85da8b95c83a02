# I16: task directories were created faster than deleted

**Found by** an independent tester of inputs (a model). A crash loop left 15,000 directories after four minutes.

**Cause.** One thread deleted them, with two processes for each.

**Fix.** One process deletes those of 100 tasks.

**Test.** `TaskDirectoryCollectorTest.deletesManyDirectoriesWithFewProcesses` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** None.
