# N20: a silent worker made a token's log reads from others fail

**Found by.** An independent tester of the clients (a model), on the work for 0.3.0.

**Symptom.** While it followed 25 streams of a paused worker, about 40% of its reads from a healthy one got 429.

**Cause.** A read held one of the token's 21 permits for its whole timeout.

**Fix.** A read first takes one of 6 permits of its worker, of which a token can have 4.

**Tests.** `RequestResourcesTest.logReadsOfASilentWorkerDelayNoneOfAnother`.

**What remains.** Reads of six silent workers at once can still take all permits of that token.
