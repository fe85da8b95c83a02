# N1738: the revert of a change of type halted on every attempt

**Found by** a tester (a model), on real processes. The apply had turned a finished batch job into a service.

**Cause.** A live job cannot change its type.

**Fix.** The revert stops the job and submits the earlier definition in one step.

**Cost.** None. A revert's check still does not cover a lowered `max_priority` or a claimed route; the next revert now restores the other jobs first.

**Test.** `ReleaseBatchTest.revertRestoresABatchJobThatTheApplyTurnedIntoAService` failed without the fix. The tester's reproduction on real processes passes.
