# O13: `--survivors` started an empty cluster

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** One bit of the only server's snapshot was flipped. The command succeeded, the server was ready, and the admin
token got 401.

**Cause.** The command cleared any damage, and the survivors accepted a floor of zero.

**Fix.** With one survivor, the command refuses and leaves the log in place. With several, an empty one is legitimate, so they
check together: if none holds state they begin no epoch, and their status names `cluster restore`.

`RandomSchedule` then failed. It meant to recover onto servers that hold a snapshot, but counted an empty one at index 0, and so
had relied on this bug.

**Test.** `RecoveryCommandsTest.soleSurvivorWithoutStateIsRefusedAndKeepsItsLog` and `survivorsThatAllLackStateElectNoLeader`.
