# N1752: the differences of a dry run exhausted the heap (also N1733)

**Found by** two testers (models), on real processes. A dry run that removed a shared file of 240 kB from 4,000 jobs ended two of three servers.

**Cause.** An upload kept the whole old value of each of up to 1,000 jobs, until its commands had committed. The plan of a revert did the same.

**Fix.** `BoundedDiffs` gives a response 1 Mi characters, and 1 Ki more for each job. Beyond that it shows a long value by its length, and then the number of further fields. An upload computes them after its commands, so a waiting request holds none. A check lists at most 1,000 missing dependencies.

**Cost.** Large dry runs show less. An upload with `list_changes` takes one more read barrier. The time to compare 1,000 large jobs is unchanged.

**Test.** `ReleaseApiTest.differencesOfAnUploadAreBoundedAndNameEachJobsFields` failed without the fix. The three reproductions on real processes pass.
