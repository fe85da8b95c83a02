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

## Under the wave

One run of `tiller-bench run mixed-wave --scale 0.05 --jobs identity --duration 130 --cluster DIR --no-server-faults`: five servers over HTTPS, 400 simulated workers, 15,000 tasks,
100 changes/s. The machine had a load of 90 to 140 on 32 cores, so the times are upper bounds. The leader was killed in each step, and started again 3 s later.

| Step | Duration, with the wait for the killed server | Attempts |
|---|---|---|
| `rotate-ca` | 16.9 s | 1 |
| `rotate-ca --finish` | 20.9 s | 1 |
| `rotate-secrets-key` | 19.2 s | 1 |
| `rotate-signing-key`, with `--delay 3s` before the kill and with `--revoke` after it | 1.4 s, 1.9 s | 1 each |

Of 13,000 changes none failed, and of 51,117 placements all started. No healthy task stopped, and no lease expired. Starts took 63 ms at the median, 2.5 s at p99 and 4.4 s at most; the ten slowest were within 2 s of a kill.

The run's exit status was 1, for four `TASK_STARVED` of system jobs in the setup, before the first rotation. A run of 30 s without rotations or kills had 57 ms, 196 ms and 406 ms.
It failed in its setup too: most workers had no grant for 10 s or more, and one lost its lease. The overloaded machine is the likely cause of both, but that was not shown.

Afterwards the peer port and the worker port refused a server's old certificate in the handshake.

A second cluster had three servers, real workers and 601 secrets. It went through two rotations of the CA and the secrets key, with 13 kills of the commands and three of the leader, and a restart of every server and agent.
The two tasks of its service never stopped, and all 594 batch tasks had their secret, template and JWT. That test found [N1300 to N1303](bug-N1300-steps-of-a-rotation.md).
