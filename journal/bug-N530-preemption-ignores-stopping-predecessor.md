# N530: a task was preempted although a stopping predecessor was about to free enough

**Found by** an independent tester of the scheduler (a model). A task of 8 cores was exiting for a successor of 1 core. A new job of 4 cores preempted a batch task on another worker.

**Cause.** The search tested only whether a slot's newest task is stopping, so the predecessor's usage counted as permanent.

**Fix.** `LongStops.getLastingUsage` gives the search, the leader's check and the hold what a slot holds once its short stops have ended. A predecessor whose long stop the job may not expedite still counts in full.

**Test.** `PreemptionRulesTest.jobWaitsForAPredecessorThatIsLargerThanItsSuccessor` failed without the fix.

**Cost.** The new job waits for the predecessor, at most 40 s, as for any other stopping task. Not measured.
