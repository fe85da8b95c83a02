# N1723: the repeat of a succeeded apply failed once a later apply had succeeded

**Found by** a tester (a model), on real processes.

**Cause.** The release kept only its latest successful number.

**Fix.** It keeps the 64 before that one too.

**Cost.** Up to about 200 bytes in each write of the release.

**Test.** `ApplyTest.repeatWithAnIdempotencyKeyDoesNotUndoALaterApply`, which had expected the wrong message, failed without the fix. The tester's reproduction on real processes passes.
