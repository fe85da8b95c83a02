# N431: any writable host volume serialized a job's unpacking

**Found by** an independent tester of the fixes to workers (a model). 16 tasks that unpacked into their own directories took 12 to 17 s instead of 2.5 s. The fix of N382 caused it.

**Cause.** A task took its job's lock even if the host volume had neither an artifact nor a record.

**Fix.** It takes the lock only if the unpacking can change a host volume.

**Test.** `TaskFeaturesTest.unpackingOutsideOfAHostVolumeDoesNotWaitForTheJobsLock` failed without the fix.

**Cost.** None measured; fewer tasks wait.
