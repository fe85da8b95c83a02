# A former leader's refusal ended a membership change

**Found by.** An independent tester who checked recorded histories (a model), by reading the code.

**Symptom.** In the simulator, a refusal from a server that did not lead gave 409, while the leader still had the command in its queue.

**Cause.** Such a refusal depends on no entry, so its term was not checked.

**Fix.** A server accepts it only from the leader that it follows.

**Tests.** `LateCommandTest.refusalByAFormerLeaderDoesNotEndAMembershipCommand`.
