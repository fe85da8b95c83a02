# T4: the benchmark's hops were wrong after a server was killed

**Found by** CI, on a busy machine: `BenchMainTest` got a median of 0 ms for a hop over a link of 1 ms.

**Cause** (by reading; the run's records were gone). A killed server loses its recording. The report then took a later copy of an assignment, or a later write, for the one on the
task's path. Such a point can follow the task's start, which made the last hop 0.

**Fix.** A change counts only if as many servers as there are voters were recording when it was sent. Dropping only the paths that are out of order would keep those that are slightly wrong.

**Test.** The trace with faults may now have no such change. Its assertion moved, unchanged, to `hopsIncludeTheDelayOfTheLinks`, which kills no server. No test fails reliably without the fix.

**Cost.** One more replay in the test suite.
