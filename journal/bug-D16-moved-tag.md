# D16: a job that was submitted after its tag moved got the old digest

**Found by.** An independent tester of data and secrets (a model), on 0.2.0.

**Symptom.** The submission was `unchanged`, and no rollout began.

**Cause.** It shared another request's lookup, which had begun before the push.

**Fix.** The work for 0.3.0 already shares only a lookup that began after the request. The tester's reproduction passes on real processes.

**Tests.** `RegistryOutageApiTest.writeAfterAPushGetsTheNewDigestAlthoughAnEarlierLookupIsRunning`.
