# L3: an old image of a sole voter served stale data (fixed where there is a witness)

**Found by.** A fault run of an earlier version, after which it was recorded as a limit.

**How it showed.** A cluster's only voter booted from an old disk image. It refused the workers that had seen later entries, but
kept answering reads and acknowledging writes.

**Cause.** A sole voter has nobody to recover from, and only another server could prove a rollback.

**Fix.** It exits as a fork once a worker shows a position of this or a later epoch that its log lacks. `tiller cluster recover
--survivors` continues without those entries. So that one worker cannot stop a healthy cluster (P5), this applies only to a
sole voter that has started without a mark. At first only that process knew it, so a restart before the worker's arrival ended the check; the
metadata now records it, until `--trust-disk` or `--survivors`. Agents keep their position across restarts since
[K3](bug-K3-former-majority.md).

Until a witness connects, the image has the same files as after an ordinary reboot at that moment, when the server must serve.
That part cannot be fixed. A worker that enrolled after the image was taken is no witness, because the server cannot tell it from a removed one.

**Test.** `ForkedWorkerTest.rolledBackSoleVoterStopsOnceAWorkerShowsTheLostEntries`. `RecoveryTest.rolledBackSoleVoterDoesNotLead`
is expected to fail.

**Cost.** A worker with a false position can stop a rebooted sole voter.
