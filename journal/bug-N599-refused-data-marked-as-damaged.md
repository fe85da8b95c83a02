# N599: a refused data directory was marked as damaged first

**Found by** an independent tester of the fixes (a model), in the fix of [N542](bug-N542-data-from-before-a-restore.md), before the release of 0.3.0.

**Symptom.** A restored sole server refused its former `data/`, but had rewritten the metadata. With their own configuration, those files then needed `cluster recover --survivors`.

**Cause.** The server compared the incarnations only after it had opened the directory, and compared the files with its own high-water mark.

**Fix.** It reads the incarnation first, which changes no file.

**Test.** `ForeignDataTest.refusalChangesNoFile` failed without the fix. The tester's script passes.

**Cost.** One more read of the metadata at each opening.
