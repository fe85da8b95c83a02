# K30: ended tasks kept a disk full

**Found by** an independent check of release 0.2.0 (a model). The worker stayed `ready`, and a failed template write stopped a service.

**Cause.** Directories were deleted only by age and count.

**Fix.** The collector follows the free space, a worker that is short of it takes no tasks, and writes are retried; see [byte
bounds](byte-bounds.md).

**Test.** `WorkerBoundsTest.smallDiskIsFreedAndItsPressureIsRegisteredAndStopsNoService`. It passes; the fix is older than this file, and I
did not run the test without it.

**Cost.** On a full disk, ended tasks lose their files early.
