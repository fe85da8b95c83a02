# N570: a job that loses held capacity preempts a restarted victim (open)

**Found by** a random test of the fix of N494 (by a model), in the controller only. One task more than needed was preempted in 13 of 100 runs with one hold for each worker, and in 5 of 300 with that fix.

**Cause.** A job of higher priority may start in capacity that is held for another. When the last victim has exited, the holder still does not fit, and its hold ends. The remainder goes to the victims' job before the holder's next search, which then preempts more.

**Test.** `HoldQueueTest.jobThatLosesHeldCapacityToAHigherPriorityKeepsTheRest` is expected to fail.
