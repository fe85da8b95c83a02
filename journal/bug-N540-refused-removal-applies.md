# N540: a removal was refused, although the server was removed

**Found by** an independent tester of consensus and storage (a model), on the unreleased 0.3.0.

**Symptom.** The leader was removed while a follower paused for 1.2 s. The request got 409 with the outcome `refused`, but the server was no longer a member.

**Cause.** The origin forwarded the command again to the successor, which checked the voters' health before it knew that the change had been made. A successor that was still completing the change did the same.

**Fix.** A failed health check no longer answers by itself. It goes through the log's queue of changes (`Operation.ConfirmChange`), and becomes a refusal only if the settled membership does not satisfy the command.

**Tests.** Both cases of `RefusedMembershipCommandTest.removalOfTheLeaderIsNotRefusedByItsSuccessor` failed without the fix. With five servers, the tester's script got 200 for six of six removals.

**Cost.** A refusal waits for the changes before it. A command that changes nothing now succeeds as unchanged also without a healthy quorum, if its entry commits.
