# N2011: no apply could scale a service that had a slot that was given up

**Found by** a tester (a model), on real processes. Even a scale-down halted after `progress_deadline`, and so did its revert. The fix of [V7](bug-V7-scaling-succeeds-without-tasks.md) had caused it.

**Cause.** A scaling counted every failed slot as a task that it awaited.

**Fix.** It awaits only the failed slots that it has added. The job's history gives the previous count.

**Cost.** A scale-down succeeds although slots that an earlier, halted scale-up added still fail.

**Test.** `ReleaseProgressTest.scalingDoesNotWaitForAnOlderSlotThatIsGivenUp` failed without the fix. The reproduction on real processes passes.
