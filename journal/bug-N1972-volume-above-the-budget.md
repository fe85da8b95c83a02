# N1972: above the state budget, a restored slot started on an empty volume

**Found by** a model that tested restores on real processes.

**Symptom.** A job of the backup got its volume later. The restored servers had a smaller heap, so the state exceeded its budget. The worker connected, and the slot started empty beside its data.

**Cause.** `VolumeReports` ignored every unknown volume while the budget was exhausted, but placement went on, because a job is charged for its slots from its admission.

**Fix.** A forgotten volume returns to any slot that its job is charged for (`SlotVolumes.mayRecover`). Those are the slots that can start without a further admission.

**Not changed.** Other volumes add records, so they are listed only once the budget has room. Their worker keeps reporting them.

**Test.** `VolumeIdentityTest.forgottenVolumeReturnsToAChargedSlotAboveTheStateBudget`. The case on real processes now passes.
