# N322: a correct forced recovery was reported as a fork

**Found by** an independent tester of the operator's tools (a model). `cluster repairs` told the operator to reset the history of a worker that had moved to the new epoch by itself.

**Cause.** The gateway recorded the incident for every position that its history lacked, also for one that the recovery had given up on purpose.

**Fix.** It records the incident only for a position of the current epoch or a later one.

**Test.** `GatewayTest.positionThatAForcedRecoveryHasGivenUpIsNoIncident` failed without the fix.

**Cost.** None: only an incident is omitted.
