# N1691: a rotation from an outdated directory deleted the only key of earlier backups

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** With a copy of the cluster's directory from before a rotation, `rotate-secrets-key` succeeded. It kept the key before the last one, and the servers deleted theirs.

**Cause.** The command compared only the directory's CA with the servers'.

**Fix.** Each server names the ids of the keys that the state uses, or its own key's if the state names none. Before it writes anything, the command requires a copy of each
in the directory, and otherwise says which file to copy. Fetching the key from a server was rejected: an admin token would then decrypt every earlier backup.

**Cost.** This CLI refuses to rotate the secrets key of servers of 0.4.0, which do not name it.

**Test.** `KeyRotationTest.secretsKeyRotationRefusesADirectoryThatLacksTheClustersKey` failed before the fix. The original case now passes.
