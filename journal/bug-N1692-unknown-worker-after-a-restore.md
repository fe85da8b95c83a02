# N1692: after a restore, `release-hold` succeeded beside an unknown worker

**Found by** a model that tested restores on real processes.

**Symptom.** A worker that had enrolled after the backup kept trying to connect. `cluster repairs` stayed empty, `release-hold` succeeded, and its slot ran twice.

**Cause.** A restored cluster has a new CA. The worker ended each TLS handshake, before the server could see its certificate.

**Fix.** A worker that refuses a server's certificate sends that server its name and public key, on an anonymous connection. During a hold, the server
records it as an unknown worker. That also covers the backup's own workers until they are restarted. Every enrolment during a hold now records the machine's
previous key, or its present one, so a machine that returns with the same key and a new supervisor is recognized.

| Option | Result |
|---|---|
| Keep the old CA | Rejected. A restore must work without it, and must exclude the old servers |
| Record the addresses of failed handshakes | Rejected. An address names no worker, so neither a return nor a removal could resolve it |
| Require every listed worker to return or be removed | Rejected. It misses exactly the unlisted worker, and breaks the procedure for workers that are off |
| An announcement | Chosen |

**Cost.** The announcement is unauthenticated. During a hold, whoever reaches the worker port can make `release-hold` fail, with at most 64 open reports;
the hold still ends by itself. An untrusted server learns a worker's name. Agents of 0.4.0 send no announcement.

**Tests.** `EpochTest.announcedWorkerRejoinsWithItsKeyAndANewSupervisor` and `oneForcedRemovalDeclaresAnAnnouncedWorkerOfTheBackupOff` failed before the fix.
`VolumeLifecycleTest.holdOfARestoreIsNotReleasedBesideAWorkerOfTheOldCluster` uses real processes. The original case now passes.
