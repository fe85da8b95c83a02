# N320: a disconnection of the old task's worker stopped the extra slot's starting task

**Found by** an independent tester of the operator's tools (a model), in an upgrade from 0.2.0. If the worker had died, the service had no healthy task for 73 s instead of 11 s.

**Cause.** The number of extra slots came from the tasks that wait to stop, and an unreachable task is not among them. Only a healthy surplus task was kept for a missing slot.

**Fix.** An unreachable task that is outdated, draining or to be moved keeps an extra task that exists. It gets no new one; that is what `surge_after` is for.

**Test.** `ExtraSlotTest.startingExtraTaskOutlastsTheDisconnectionOfTheOldTasksWorker` failed without the fix.

**Cost.** None measured: a pass reads at most `max_surge` further slots, and only while such a task is unreachable.
