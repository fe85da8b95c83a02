# N2010: an apply that lowered `count` ran until the lease of a dead worker had ended

**Found by** a tester (a model), on real processes. With `lease: 24h` and one silent worker, the release stayed `running`, and so every later apply would wait. The fix of [N1730](bug-N1730-scale-down-done-early.md) had caused it.

**Cause.** The change waited until the job had at most `count` live slots. Those include stopping tasks on a worker that is down, and the extra slots of `surge_after`.

**Fix.** It waits for neither. A deadline was the other option, but `stop_timeout` may exceed `progress_deadline`, and each scaled job would wait that long.

**Cost.** Such a task still holds its quota, so a later change that needs it halts the release. While surplus tasks remain, a poll visits slots until it finds one. A prune still waits for the lease.

**Test.** `ReleaseProgressTest.scalingDoesNotWaitForASurplusTaskOnAWorkerThatIsDown` failed without the fix. The reproduction on real processes passes.
