# N520: a job never started again once its task had linked a directory of its artifact elsewhere

**Found by** an independent tester of the workers (a model). Each later task ended as `start_failed`.

**Cause.** The link dangled in the unpacking's sandbox, which lacks absolute volumes and the image, so the restoration of the files below it failed.

**Fix.** An archive's members below a dangling link in a volume are not unpacked.

**Test.** `TaskFeaturesTest.danglingLinkInPlaceOfAnArtifactsDirectoryFailsNoStart` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** A few more processes when files are missing, and one more listing of the archive if a link dangles.
