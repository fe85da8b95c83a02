# N77: a system version was reverted while all its workers were away

**Found by** an independent tester of the scheduler's fixes (a model). The workers returned to the old version.

**Cause.** The fix of S1 let `progress_deadline` run although no old task was left to protect.

**Fix.** Such a rollout ends without slots, as before, and resumes with the first worker. That neither promotes the version nor
makes it stable.

**Test.** `SystemRolloutTest.workersThatWereAllAwayGetTheNewVersion` failed without the fix.
