# N1976: a forced recovery ran an `at_most_once` slot again

**Found by** a model that tested forced recoveries on real processes.

**Symptom.** The survivor had the job, but not the placement of a slot. The worker killed that task, and the slot started again. Likewise, a slot whose completion was lost ran again, or failed its job.

**Cause.** A worker killed and forgot the tasks that an assignment omitted, and reported a task that it had released as `worker_stopped`.

**Fix.** A batch task's launch has a `work_id`, a hash of its job's run, its slot and its revision. An agent remembers its last 1,024 removed batch tasks, and lists them and its present ones in its renewals
until it has a grant in the current generation. The leader restores a lost completion, and records a lost `at_most_once` task as `lost` (`EarlierTaskReports`).
A gateway does not forward a renewal from before the epoch that omits the list, because that renewal would permit `release-hold`.

**A wrong guess.** The first version sent the list only when the worker moved to another history. It never did in the test: a term's end is the next term's first sequence, which an epoch raises, so the lost positions count as contained.

**Rejected.** Failing every empty slot of every `at_most_once` job needs no worker, but fails all waiting jobs after each recovery, also when no entry was lost.

**What cannot be known.** A task whose placement is lost and whose worker does not return during the hold leaves no trace. The list of ended tasks is in the agent's memory, so a restart of the agent, which a restore needs, loses it.
Storing it is possible, and was not done. Workers of version 0.4.0 send no list.

**Cost.** 10 bytes for each batch launch, about 100 KB for an agent, and one more renewal from workers with batch tasks after each change of the members.

**Test.** `RecoveredEpochTest.workerRestoresTheResultsAndStartsThatTheSurvivorLacks`. The case on real processes now passes.
