# D5: on a worker that joined a new cluster, `volume delete` deleted another job's data

**Found by** an independent tester of volumes and secrets (a model). A new slot also started with an old slot's data.

**Cause.** Volume ids start at 1 in every cluster, and the worker found a directory by its id.

**Fix.** Workers report their volumes, and an unknown one is unclaimed. A new volume skips the ids of its worker's unclaimed volumes, and an id that two directories share
can be neither deleted nor adopted. [The identity of a volume](volume-identity.md) has the design.

**Test.** `VolumeIdentityTest.newVolumeAvoidsTheIdsOfThoseThatAnotherClusterLeft`. The tester's reproduction on real processes passes.

**Cost.** See the design.
