# N211: a long shutdown_delay failed the rollout of a healthy version

**Found by** an independent tester of the scheduler (a model), as a lead from the code. With `shutdown_delay: 8s` and `progress_deadline:
6s`, `job run` of a healthy update exited with 1.

**Cause.** The deadline ran while the old task waited for its stop signal, before which the new task cannot start.

**Fix.** The deadline starts again once no task that the rollout replaces is in its delay. Refusing such a definition would not have helped
stored jobs, nor a delay just below the deadline.

**Test.** Both tests of `ProgressDeadlineTest` failed without the fix.

**Cost.** A version that never becomes healthy fails later, by the delay. The time from the stop signal to the exit still counts.
