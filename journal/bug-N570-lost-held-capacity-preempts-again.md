# N570: a job that lost held capacity preempted more tasks than it needed

**Found by** a random test of the fix of N494 (by a model), in the controller only. More tasks than needed were preempted in 13 of 100 runs with one hold for each worker, and in 5 of 300 with that fix.

**Cause.** A job of higher priority may start in capacity that is held for another. When the last victim had exited, the holder still did not fit, and its hold ended. The remainder went to the victims' job before the holder's next search, which then preempted more.

**Fix.** If the task does not fit and no other hold is queued, the worker stays held until that search has ended, like one that a rollout has vacated.

**Test.** `HoldQueueTest.jobThatLosesHeldCapacityToAHigherPriorityKeepsTheRest` failed without the fix. In 500 runs of the random test, no task of the victims' job was restarted at the end. It was not run on real processes.

**Cost.** One more write of the worker's record, and other jobs wait for one search. Not measured.
