# N343: with max_surge, a template's bad change restarted and reverted its job for ever

**Found by** an independent tester (a model), on real processes: 15 restarts and reverts in 60 s, while the job showed no failure.

**Cause.** The restart failed in the extra slot, so its revert succeeded at once with the old tasks. Those were still stale, and a job whose rollout has succeeded is restarted.

**Fix.** After the revert of a restart, a server restarts the job again only if the inputs have changed since that restart began.

**Tests.** `StaleTasksTest.revertedRestartIsRepeatedOnlyAfterAnotherChange` failed without the fix. `revertOfAnotherChangeDoesNotCancelTheRestart` covers a user's failed version.

**Cost.** A restart that failed for a passing reason waits for the next change, or for `job restart`. A server that renders the inputs for the first time, as after its own restart,
counts that as a change, and tries once more.
