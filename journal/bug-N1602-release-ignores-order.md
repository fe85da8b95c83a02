# N1602: uploads and applies did not keep the order of `Tiller-After`

**Found by** a tester (a model), on real processes. An upload also claimed no idempotency key.

**Cause.** They read the state without awaiting the predecessor, and no command of an upload had the request's own key.

**Fix.** Uploads, applies and reverts await the predecessor. An upload records its key after its last stage, so a successor follows all of them. Beginning it as a batch was tried first, but a batch cannot be a predecessor.

**Cost.** One more commit and one more read barrier for each part of an upload.

**Test.** `ReleaseApiTest.uploadAndApplyAreOrderedWritesWithAKey` failed without the fix. The tester's reproduction on real processes passes.
