# N592: a failing system version kept a former service down until the deadline

**Found by** an independent tester of the fixes (a model), on real processes. A gap in the fix of N560.

**Symptom.** A service of 6 tasks became a system job that needs a whole worker and exits at once. Four tasks stayed down until `progress_deadline`.

**Cause.** `Rollouts.exemptFailingWorker` excused the first failing slot, to try a second worker. That worker's blocking tasks never stopped, since they wait while a slot backs off.

**Fix.** The rollout awaits no second worker while a task of the job runs on another slot's worker. It fails after the slot's third failure.

**Test.** `BlockingTasksTest.failingSystemVersionIsRevertedBeforeTheProgressDeadline` failed without the fix.

**Cost.** A change from a service to a system job is reverted if its first slot keeps failing because of its worker, unless that worker is known to be faulty.
