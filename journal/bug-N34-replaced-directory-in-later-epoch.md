# N34: after a forced recovery, a replaced directory and a reboot ended the quorum

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** All three voters ran, and none served. If two had rebooted, both advised another forced recovery.

**Cause.** The replacement's incarnation is in no membership, so it stayed in epoch 0, and did not count as an empty disk (L11).
Also, a rebooted server knew no commit after its snapshot, so it applied the rules for survivors long after the epoch had begun.

**Fix.** A blank server enters an epoch whose answer to its own query lists its id and address. A server whose log has the epoch's
first entry recovers by the ordinary rules.

**Test.** `ForkTest.rebootsBesideAReplacedDirectoryNeedNoOperatorInALaterEpoch`.
