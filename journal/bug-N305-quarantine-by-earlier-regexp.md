# N305: a job stayed quarantined after its costly regexp was removed

**Found by** an independent tester of the core (a model).

**Symptom.** A service was quarantined because its regexp was too costly for a worker's new attribute. Submitted without the regexp, it was quarantined again at once, and the new version never started.

**Cause.** Each live task's worker is tested against the placement of the task's own version, under the step's work limit.

**Fix.** An earlier version's placement is tested under a limit of its own. Beyond it, the task counts as rightly placed, and the rollout replaces it.

**Test.** `CostlyInputTest.submissionWithoutTheCostlyRegexpEndsTheQuarantine`; its two cases of a service failed without the fix. The tester's script passes on real processes.

**Cost.** None measured; the same matches are made. If a slot must start the earlier version again, as after a revert, its regexp still quarantines the job; [N455](bug-N455-quarantine-beside-canary.md) was such a case.
