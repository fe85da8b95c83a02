# N1775: the end of an artifact's URL reached the task's log

**Found by** an independent tester (a model), on real processes.

**How it showed.** A file that takes its name from a signed URL could not be written, and a `read` token saw that name in the message of the unpacker or of runc.

**Cause.** The unpacker counted as a started program, whose output is not masked, and the mask for runc lacked the names.

**Fix.** All of the unpacker's standard error is buffered and masked like a failed start, and the mask has every name that comes from a URL.

**Test.** `SandboxTest.nameFromTheUrlOfAnArtifactIsMaskedInTheLog` failed without the fix, with and without an image. The tester's script for the unpacker passes.

**Cost.** A `deploy` token sees `<redacted>` for that name too. The unpacker's notices appear when it ends.
