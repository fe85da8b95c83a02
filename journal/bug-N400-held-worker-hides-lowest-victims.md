# N400: a second preempting job passed over the victims of lowest priority

**Found by** a reading of the code (by a model), and shown on real processes. Two jobs were submitted 0.3 s apart. The second preempted a task of priority 80, although tasks of priority 0 sufficed for both.

**Cause.** The first job held the worker of those tasks while its victims exited, and a search for victims left out every held worker.

**Fix.** The search includes such a worker, less the capacity that the holder awaits. If its victims have a lower priority than all others, the task waits for the end of the hold. Among equal victims it does not wait.

**Test.** `VictimChoiceTest.jobWaitsForAHeldWorkerWhoseVictimsHaveALowerPriority` failed without the fix.

**Cost.** Jobs that need the same few workers preempt one after another: each waits for the earlier one's victims to exit, and up to 1 s for its next search. Not measured at scale. A job with volumes does not wait. The fix of N494 removed most of that wait.
