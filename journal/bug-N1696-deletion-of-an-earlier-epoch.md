# N1696: a restored cluster repeated a volume deletion, and erased the only copy

**Found by** a model that tested restores on real processes.

**Symptom.** A volume moved from w1 to w2, and w1's stale copy was deleted while w1 was off. A backup was taken. Later the volume moved back to w1.
After a restore, w1 deleted it as soon as it connected.

**Cause.** A pending deletion names only the volume's id, which all copies share. A restore or forced recovery drops the entries that confirmed
the deletion, so it became pending again.

**Fix.** A deletion ends with its epoch. A worker's record has the epoch of its deletions, and every reader goes through `PendingDeletions`.
A new epoch clears the deferred deletions, which are in the cluster's record. A restore also clears the workers' lists, so it is safe at any feature level.

| Option for a forced recovery | Result |
|---|---|
| Clear the lists in the entry that begins the epoch | Rejected. After `volume delete --all` of a system job, that entry would hold thousands of workers' records, and could exceed 4 MiB at every election |
| Clear them in later entries | Rejected. A gateway could send the deletions in between |
| Record the epoch beside the list | Chosen. It needs feature level 5 |

**Other intents that a new epoch revives,** by reading. Stops, purges, a release's prunes and drains delete no data, and belong to the restored state.
Namespace removals go with the tokens. A server deletes a secrets key only after it has applied the re-encryption itself.

**Cost.** A directory whose deletion was really pending is listed as unclaimed, and must be deleted again. In a cluster that was restored or recovered
earlier, the same holds once for the deletions that are pending when it reaches feature level 5.

**Test.** `VolumeIdentityTest.pendingDeletionOfAnEarlierEpochLeavesTheDirectoryUnclaimed`. Its four cases failed before the fix. The case on real processes now passes.
