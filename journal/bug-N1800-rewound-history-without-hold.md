# N1800: after a rejected replay, a slot ran twice with one fencing token

**Found by** a model that placed a task before the restart of [N1606](bug-N1606-replay-drops-acknowledged-entries.md), and added a worker after it.

**Cause.** The servers continued from an earlier state as if nothing were lost. Only a forced recovery or a restore began an epoch, so there was no hold, and task ids were used again.

**Fix.** A confirmed entry is no longer dropped. A leader whose replay [drops an unconfirmed tail](confirmed-entries.md#the-unconfirmed-tail) begins an epoch (`Epochs.beginEpochAfter`),
which skips the lost ids and holds placements, and records `history_forked`.

**Cost.** With one or two voters, a leader that exits because of a damaged record in its memory can restart with a hold, because its log looks the same.

**Tests.** `ReplayDisagreementTest.unconfirmedTailThatFailsAnotherCheckIsDroppedInAnEpoch`, which fails with the safeguard `confirmed-tail-epoch` removed.
The original case no longer reaches its trigger, because the servers stay in service.
