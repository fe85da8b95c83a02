# N1967: different idempotency keys collided

**Found by** an independent tester (a model), on real processes. Two dispatches with the keys `東京-…` and `大阪-…` both printed `created`, and one child existed.

**Cause.** Netty writes each character above U+00FF of a header as `?`.

**Fix.** The client sends a hash of such a key, also in `Tiller-After`. Other keys are unchanged, so they still match those of other clients.

**Test.** `HttpFramingTest.keysThatDifferOnlyBeyondLatin1AreDifferentKeys`.
