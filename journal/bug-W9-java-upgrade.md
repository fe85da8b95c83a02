# W9: a Java upgrade stopped tasks, and the worker started none again

**Found by** an independent tester of the workers (a model). After the old Java directory was deleted, checks and starts failed with
"posix_spawn failed", also after a drain and a restart.

**Cause.** The JVM ran `lib/jspawnhelper` for each process. A check that could not start counted as failed. An idle supervisor was replaced
only for another release of Tiller.

**Fix.** The supervisor uses `vfork`, and loads the time zones and network libraries at its start. It repeats a check that it cannot start.
An idle supervisor that runs another `java` is replaced.

**Rejected.** Replacing every idle supervisor. A task that was placed during an ordinary restart of the agent would then wait for a whole
lease.

**Test.** `SupervisorReplacementTest.supervisorWorksWithoutItsJavaDirectoryAndIsReplacedOnceIdle` and
`SupervisorLimitsTest.checkThatTheSupervisorCannotStartIsNoFailure` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** Java 25 deprecates the `VFORK` mechanism. `FORK` would copy the JVM's page tables for each check.
