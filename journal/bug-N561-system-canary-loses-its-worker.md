# N561: a system canary that had failed once lost its worker to an old task

**Found by** a reading of the code, and shown in the controller's test fixture.

**Symptom.** A service became a system job whose canary needs a whole worker. The canary awaited promotion and exited once. An old task took the capacity during its restart delay, and the canary did not start again.

**Cause.** Blocking tasks were stopped, and the worker was reserved, only while the rollout's stored status was `RUNNING`. That status stays `AWAITING_PROMOTION` once the canaries have been healthy.

**Fix.** Both apply in either status.

**Test.** `CanaryCapacityTest.systemCanaryRestartsAfterAnOldTaskHasTakenItsCapacity` failed without the fix.

**Cost.** An old task that starts during the canary's restart delay is stopped again.
