# N388: a job's first unpacking into a shared volume could keep another version's files

**Found by** a reading of the code, and confirmed by a test of the script. It was not run on real workers.

**Cause.** If a volume had no records of the job, a task looked for obsolete ones before it took their lock. It missed a version that another worker unpacked meanwhile, and kept its files.

**Fix.** The task creates and locks the directory of the records before it reads them.

**Test.** `TaskArtifactsTest.firstUnpackingReplacesTheFilesOfAnotherWorkerThatLocksFirst` failed without the fix.

**Cost.** A task that changes a host volume lists an archive once more for each targeted volume without records. Not measured.
