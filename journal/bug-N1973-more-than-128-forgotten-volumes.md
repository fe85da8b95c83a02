# N1973: a worker's 129th forgotten volume came too late

**Found by** a model that tested restores on real processes.

**Symptom.** Of 150 slots whose volumes were newer than the backup, 22 started empty.

**Cause.** A renewal carried at most 128 differences, and the worker took tasks before the next one. The first 128 could also be volumes that the leader would never record.

**Fix.** The limit does not apply to a volume whose slot has none, so all of those are in the batch of the worker's first renewal. Keeping the worker from taking tasks until its list had drained
was the alternative. It needs a flag in the worker's record, and does not stop another worker from taking the slot.

**Cost.** That one step of the leader can write up to 8,192 slots. It stops at 2 MiB, which takes names of over 200 characters; the rest follows with the next renewal.

**Test.** `VolumeSyncTest.everyVolumeThatReturnsToItsSlotIsReportedAtOnce`. The case on real processes now passes.
