# N1962: `job restart --failed -l` restarted dependents before their dependencies

**Found by** an independent tester (a model), on real processes. 2 to 5 of 8 dependents failed again at once, on their dependency's old result.

**Cause.** The command sent all restarts together.

**Fix.** It reads the selected jobs' `depends_on`, and restarts them in stages.

**Cost.** One read for each job.

**Test.** `RealProcessTest.restartOfFailedJobsBySelectorBeginsWithTheirDependencies`.
