# N2: an adopted volume's id was issued again

**Found by** an independent tester of the operator's tools (a model). Deleting another job's volume also deleted the adopted one, or two slots shared one directory.

**Cause.** A new volume skipped only the ids that its worker lists as unclaimed or deleted. An adoption took the id off that list, although the cluster had yet to issue it.

**Fix.** `ClusterInfo` reserves such an id until the task ids have passed it. Raising the last task id instead was rejected, because a directory's name can hold any id up to 10^18.

**Test.** `VolumeIdentityTest.newVolumeAvoidsTheIdOfAnAdoptedOne`, which failed without the fix.

**Cost.** One id in `ClusterInfo` for each such adoption.
