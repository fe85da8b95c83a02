# N511: after an interrupted change of a volume's owner, a reverted version could not read its data

**Found by** an independent tester of the workers (a model). The reverted task read 49,312 of 100,000 files.

**Cause.** The record of the user was written only after the `chown`. It still named the old user, so the reverted task changed nothing.

**Fix.** The record first names the pending change. The next task completes that change, and then passes the files to its own user.

**Test.** `TaskFeaturesTest.revertAfterAnIncompleteChangeOfTheOwnerGetsAllFilesBack` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One synced write for each change of the user. If a full disk refuses that write, an interrupted change is not noticed, as before.
