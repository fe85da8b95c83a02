# N240: after a restoration, files of an old zip survived the update

**Found by** an independent tester of the fixes to volumes (a model). An empty file and `[id].js` stayed for ever.

**Cause.** The comparison of [N238](bug-N238-restoration-forgets-changes.md) took every empty file for changed, and `unzip` read a name as a pattern.

**Fix.** That of N238. The comparison also accepts empty files, and escapes names.

**Test.** `TaskFeaturesTest.restorationChangesNothingAboutTheOtherFiles` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.
