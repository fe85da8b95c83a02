# N510: jobs whose artifact URL was corrected kept waiting for the old URL

**Found by** an independent tester of the workers (a model). The working URL got no request, and both rollouts failed.

**Cause.** A task joined any unfinished download of the same hash, and each successor kept that download in use.

**Fix.** Each URL or image reference has its own download. The first that succeeds serves all tasks, and ends the others.

**Test.** `TaskFeaturesTest.downloadFromAnotherUrlDoesNotWaitForASlowOne` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Tasks that name one uncached content at different URLs download it in parallel, until one has it.
