# D2, S4: a failed version of another type detached a service's volume

**Found by** independent testers of the scheduler and of data (models). A service with a volume got a failing version with `type:
system`. After the revert it ran on an empty volume.

**Cause.** A system job's slot index is a worker id, so its slot 0 took over the record of the service's slot 0.

**Fix.** No mapping between the two kinds of index exists: two slots of a service can share a worker. A submission or manual
revert to or from `system` now gets 409 while the job has volumes, also after a purge.

**Test.** `PinnedSlotTest.jobWithVolumesCannotChangeWhatItsSlotIndexesMean` and `revertCannotChangeWhatTheSlotIndexesMean` failed
without the fix. The reproductions on real processes end at the refusal.

**Cost.** Such a change needs another job name, or `volume delete`.
