# A server that terminated during its start reported an internal error

**Found by** a run of `RecoveryScheduleTest.mistakenRecoveryOfOneServerStartsNoEpochAndRaisesAnAlert` at a load average of about 80, once.

**Symptom.** `TillerServer.start` threw a `RejectedExecutionException` in place of the reason why the server had to stop.

**Cause.** The log starts first, and terminated the server when it heard the cluster's leader. The shutdown stopped the timer while the start still scheduled tasks on it.

**Fix.** The shutdown waits until the start has ended.

**Test.** That test, which meets the race only now and then. No test forces it.

**Cost.** None measured: such a server exits later by the rest of its start.
