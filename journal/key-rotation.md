# Rotating the CA and the secrets key

**Problem (L18).** A removed server kept both keys for ever, and the only way to a new CA was a restore, which stops every task.

**The new keys never enter the log.** The obvious design, a replicated record with the new key under the old one, gives the new key to whoever has the old one and a later backup or
a copy of the log. So the command pushes it to each current member over HTTPS, from the cluster's directory. The price is that every server must be up.
The directory stores the new key before any server sees it, and every step is idempotent, so repeating the command is the whole recovery procedure.

**Four stages for the CA,** each complete on all servers before the next begins:

| Stage | A server | Why not earlier |
|---|---|---|
| `TRUST` | accepts both CAs | |
| `ISSUE` | gives workers both CAs and a certificate of the new one | A server that is behind would refuse the worker |
| `PRESENT` | presents a certificate of the new CA | A worker or client that lacks the new CA would refuse the server |
| `FINISH` | deletes the old CA | A server that is behind would be refused |

A worker describes its trust when it connects, and the server asks it to renew if that differs from its own. So the comparison has no state, and a worker that was down follows when it returns, up to `PRESENT`.

**A worker's `ca.pem` never changes.** It names the cluster: a join token of another CA means "move to another cluster, and stop the old tasks". If rotation had replaced the file,
the next restart with the old token file would have done that. The trusted CAs are in `trusted-cas.pem`, and every CA that the cluster has had in `known-cas.pem`.

**Secrets.** The state names the current key, and each ciphertext its own. Re-encryption replaces a value only if it is still the one that was read, and leaves its time of change, so no template restarts a task.

**Not done.** Open connections between servers are not closed at `FINISH`. A server cannot be added during a rotation.

`KeyRotationTest` kills servers and workers between the steps, and `RevokedKeysTest` connects with the old keys afterwards.
