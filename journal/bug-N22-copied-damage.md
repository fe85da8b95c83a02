# N22: A scaling copied the leader's damaged definition to every server

**Found.** By an independent tester of consensus and storage (a model). One bit of a job's `env` was changed in the
leader's memory, and the job was scaled. Every server then held the wrong value for good.

**Cause.** A scaling, stop, restart, revert or launch copies a stored spec. The digest covered the copy, and never its
source.

**Fix.** From feature level 3, an entry's `read_digest` includes the source versions, so the other servers reject the
entry and the leader reloads. So it does for copied idempotency and audit records. Unpacking a spec, as a dispatch with
parameters does, verifies the checksums of its content.

**A further bug.** In the reproduction, the damaged server then reloaded again every 1.5 s. The scrubber had subtracted the
hash of the damaged record from its running sum. It now confirms a mismatch with a full pass.

**Tests.** `DamagedLeaderTest`, for the job definitions, and `DerivedRecordsTest.reloadedStateIsNotBlamedForDamageInThePreviousOne`. The tester's reproduction on real processes passes now.

**Cost.** Each job change hashes one more version on every server. A sole server has no other to check it.
