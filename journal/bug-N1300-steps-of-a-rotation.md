# N1300 to N1303: a rotation on real processes

**Found by** a test from the docs alone (a model), which killed the commands at 13 points, under job changes and leader kills. No task stopped. These four things went wrong.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| N1300 | In `tiller dev --simulated-workers`, `rotate-ca --finish` always refused, so no rotation could run under the benchmark's wave. | `TlsConnector` had a second mode with a fixed certificate. | It has one mode, and simulated workers renew in memory. |
| N1301 | `--finish`, killed in its last wait and repeated as the docs say, failed and advised to begin another rotation. | The directory's rotation ended before that wait, which takes most of the command's time. | It ends last. |
| N1302 | A backup from the middle of a re-encryption was refused with either key, so only `--drop-secrets` restored it. The docs said to take none then, but a timer takes them, and a failed command leaves that state for hours. | A restore took one key. | It also reads the keys that rotations have left beside that one, and encrypts every secret with the named key. |
| N1303 | An attempt with a read token or a dead server changed no server, but `init-server` then refused, also for the dead server. Over plain HTTP, a rotation replaced the keys in another cluster's directory. | The directory was written before any server was asked. | Each server must first answer, and trust a CA of the directory. |

**Options not taken.**

- N1301: let `--finish` succeed when nothing is in progress. An operator who runs only `--finish` would then believe that the CA was replaced.
- N1302: a repeatable `--secrets-key`. The operator would have to match times to keys, and naming the old key first would return the cluster to a key that a removed server has.
- N1302: a new key at every restore, like the CA. Whoever keeps only the old file safe would lose the secrets of later backups.

**Tests.** `SimulatedRotationTest`, two of `KeyRotationTest`, and `SecretStorageTest.backupFromTheMiddleOfARotationIsRestored` each failed without its fix.
