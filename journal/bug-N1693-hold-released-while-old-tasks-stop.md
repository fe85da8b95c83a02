# N1693: `release-hold` succeeded while a restarted worker still stopped its old tasks

**Found by** a model that followed the manual's restore on real processes.

**Symptom.** Every worker had been restarted and had enrolled. A task needed 20 s to shut down, and ran beside its replacement for 15 s.

**Cause.** An agent enrols, waits for the old cluster's tasks to exit, and only then connects. Until then it is `down`, and `release-hold` checked only `ready` workers.

**Fix.** Each enrolment during a hold is recorded with its sequence, and `release-hold` fails until that worker has renewed or is removed.
Before its enrolment, the worker's announcement blocks the command (N1692). The manual now says to wait for `ready`.

**Cost.** None, apart from the wait.

**Test.** `EpochTest.holdIsNotReleasedBetweenTheEnrolmentOfAWorkerAndItsRenewal` failed before the fix. The case on real processes now passes.
