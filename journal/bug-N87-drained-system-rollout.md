# N87: a system job's rollout succeeds if its only worker is drained

**Found by** an independent tester of the fixes (a model), on real processes. **Open**, with no test and no attempt at a fix.

The new version's only task never passed its check. `job run` exited with 0, and the rollout had `desired_count` 0. Without the drain it does not succeed.
