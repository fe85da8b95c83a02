# N24: a system rollout never ended

**Found by** the simulator. In seed 2763 and others, two slots replaced their tasks for ever. The fix of
[L25](bug-L25-second-system-slot.md) had introduced this.

**Cause.** The version was healthy for a moment after each start. That let the rollout update a restored slot again, which erased
the record that it had failed.

**Fix.** The record stays, so a slot returns to the stable version once in a rollout. A task that becomes healthy after a failure
of its slot does not reset `progress_deadline` by being new.

**Test.** `SystemRolloutTest.slotReturnsToTheStableVersionOnlyOnceInARollout` failed without the fix. Seeds 2763, 501066 and
501757 pass.
