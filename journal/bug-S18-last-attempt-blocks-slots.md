# S18: One slot's last attempt kept the other slots off an idle worker

**Found.** By an independent tester of the scheduler (a model). Slot 0 had failed twice on one worker, and slots that
had never run stayed blocked beside it.

**Cause.** One request covered all vacancies, so its excluded workers applied to the whole job.

**Fix.** `WorkerRequests` asks for the other slots first, without exclusions. Version 0.3.0 had this change before the
report.

**Tests.** `PreemptionRulesTest.lastAttemptKeepsNoOtherSlotOffItsWorker`, which was added afterwards and not run on the
old code. The tester's reproduction on real processes passes now.
