# N239: one missing file of a large zip made a restart take minutes

**Found by** an independent tester of the fixes to volumes (a model). With 20,000 members it took 157 s instead of 0.7.

**Cause.** The comparison of [N238](bug-N238-restoration-forgets-changes.md) runs `unzip` once for each member.

**Fix.** That of N238: a restoration compares nothing.

**Test.** The tester's reproduction on real processes passes. `TaskFeaturesTest.zipIsNotComparedForARestorationOrARevert` was added later. It checks that no existing file is read, and fails with the script from before the fix.

**Cost.** The first unpacking of a zip over its existing files, as after the upgrade from 0.2.0, still takes that time, once.
