# N543: one inverted bit in `unrevoked-tokens` hid later revocations

**Found by** an independent tester of consensus and storage (a model).

**Symptom.** A bit of the file's sequence was set while the server was stopped. The server later applied a revocation, restarted without a quorum, and accepted the revoked token on its monitoring endpoints.

**Cause.** The file had no checksum, and `RevocationGuard` skips every write up to the stored sequence.

**Fix.** The file has a CRC-32C. One that fails it counts as unreadable: the server accepts no token until it has caught up, and then writes a new one.
A file of 0.2.0 has no checksum, and is replaced once the server has caught up. `lease-timeline`, the other file beside the log, already had one.

**Test.** `FullDiskTest.damagedListOfTokensHidesNoLaterRevocation` failed without the fix. The tester's script passes on real processes.

**Cost.** None measured: one checksum for each write of the file. It gains a field, which 0.2.0 ignores.
