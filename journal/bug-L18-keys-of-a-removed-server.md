# L18: a removed server keeps the CA's key and the secrets key

**Found by.** A review of the documents (a model), which admitted it as a limit.

**How it showed.** In tests, a removed server fetched the cluster's current snapshot, which holds the secrets that it can decrypt.
And a certificate issued with its copy of the CA's key was accepted.

**Cause.** Every server holds both keys, and a snapshot request was checked only for its epoch.

**Fix.** First, a server refuses its snapshot to any server that is neither a member nor being added. The first fix refused only those
that the process had seen removed, so a restart of the source undid it.

Refusing an identity cannot do more, because the holder of the CA's key can issue any member's. The rest needs new keys,
which an operator now gets by [rotating them](key-rotation.md) while the cluster runs.

**Test.** `SnapshotTransferTest.removedServerGetsNoSnapshot`.
`RevokedKeysTest` and `KeyRotationTest`.
