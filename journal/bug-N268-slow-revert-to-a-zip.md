# N268: a revert to a version with a zip took a minute for 10,000 members

**Found by** an independent tester of the fixes (a model). The version in between had no artifact.

**Cause.** That of [N265](bug-N265-reverted-release-stays.md): without its record, the zip was compared member by member.

**Fix.** That of N265.

**Test.** The tester's reproduction on real processes passes. `TaskFeaturesTest.zipIsNotComparedForARestorationOrARevert` was added later. It checks that no existing file is read, and fails with the script from before the fix.

**Cost.** None.
