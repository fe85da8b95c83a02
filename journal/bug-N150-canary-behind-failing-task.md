# N150: a canary never replaced a pinned task that failed at once

**Found by** `RandomRolloutTest`, in 2 of 13,000 seeds. The stable version failed before its first report, with a constant restart
delay of 1 s, and the version that would repair it never started.

**Cause.** The slot restarted the stable version just before it would have been selected as a canary. Only the next pass could replace
that task, and none ran before it had failed.

**Fix.** A pass that leaves an outdated, unavailable task before a promotion is followed by another.

**Test.** `CanaryTest.canaryReplacesAPinnedTaskThatFailsBeforeItsFirstReport` failed without the fix. On real processes, the canary started in 5 of 5 such jobs; that run cannot force the simulator's timing.

**Cost.** One more pass.
