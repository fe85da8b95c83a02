# N608: the second move of a stopped job's volume is not adopted without `--worker`

**Found by** an independent tester of the workers (a model). The second `tiller volume adopt ID` says `unchanged`, and the job is then blocked. The fix of N581 caused it.

**Cause.** Without `--worker`, an adopted copy that is not missing is selected first, and a volume becomes missing only when a task tries to start or its worker is removed.

**Open.** No fix was tried. The selection cannot tell the outdated copy of N581 from a copy that has appeared since the adoption, which needs more state or a report from the worker.
The fix of N581 stays, because without it a repeated command silently returns a slot to outdated data. The command's output names `--worker`.

**Test.** `VolumeApiTest.secondMoveOfAVolumeIsAdopted` is expected to fail.

**Cost.** None, because nothing was changed.
