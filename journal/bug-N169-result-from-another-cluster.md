# N169: a batch job completed without running, on a worker from another cluster

**Found by** an independent tester of the workers (a model), as a lead from reading. On real processes, a worker moved to a new cluster while its
supervisor retained a completed task. The new cluster's job of the same name was `completed` at once, and never ran.

**Cause.** Every cluster's task ids begin at 1, and the worker kept its supervisor and incarnation. The agent tells tasks of one id apart only by their job,
slot and version, and only once it has their launch.

**Fix.** A supervisor remembers the CA's public key of its first agent. An agent with another one stops the tasks, stores their results under the old
incarnation, which only a restored cluster knows, and starts a new supervisor.

**Test.** `SupervisorReplacementTest.taskOfANewClusterRunsAlthoughOneOfTheFormerClusterHadItsId` failed without the fix. The script on real processes passes.

**Cost.** Such an agent registers only after the old tasks have stopped. A supervisor of 0.2.0 knows no key, and is replaced only if it runs no task.
