# W27: a task never ended while another process held its output

**Found by** an independent tester of the workers (a model). A task that had passed its standard output to a daemon stayed `running` after
its exit.

**Cause.** The end waited for the end of both pipes.

**Fix.** Once the PID namespace is empty, the supervisor reads what is left in the pipes and closes them.

**Test.** `TaskEndTest.taskEndsAlthoughAnotherProcessHoldsItsOutput` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** What the other process writes later is not logged.
