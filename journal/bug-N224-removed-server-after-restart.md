# N224: a removed server accepted a revoked token again after its restart

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** It answered the four monitoring endpoints, while its readiness said "not a member of the cluster".

**Cause.** The [check of L22](bug-L22-revoked-token-without-quorum.md) applied only once the server had caught up, which a restarted non-member never does.

**Fix.** The check applies as soon as the server knows the members.

**Test.** `RevokedTokenTest.removedServerAcceptsNoToken`.

**Cost.** None. A server that never learns of its removal, as with a full disk, is one that hears no peer: the open part of L22.
