# D24: `NAME.tar.sig` was unpacked as an archive

**Found by** an independent tester of data and secrets (a model). The task failed to start.

**Cause.** Any suffix after `.tar` counted as a compression.

**Fix.** Only the suffixes of compressions do.

**Test.** `TaskFeaturesTest.signatureOfAnArchiveIsAPlainFile` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.
