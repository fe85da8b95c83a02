# N586: a service did not become a system job beside a preemptible task

**Found by** an independent tester of the fixes (a model), on real processes. A regression of the fix of [N501](bug-N501-oversized-system-canary.md).

**Symptom.** A slot's worker had another slot's old task and a task of lower priority. Neither stopped, and the healthy version was reverted at `progress_deadline`.

**Cause.** `BlockingTasks` counted preemptible tasks as ended, and so found no task to stop. But a system job never preempts on a worker that has one of its own tasks.

**Fix.** The job's own tasks are selected without regard to preemption. If they do not free enough, all of them leave, provided that the version then fits by preempting.

**Test.** `BlockingTasksTest.systemVersionStartsOnAWorkerWithAnOldTaskAndAPreemptibleTask` failed without the fix.

**Cost.** None measured: the added stops are those without which the slot could not start.
