# N1754: starting many large gangs stops every task of the cluster

**Found by** an independent tester (a model), on real processes. With 80 gangs of 1,024 tasks and 16 ports, no worker got a grant for over 20 s, again and again.

**Cause.** The thread that grants leases built a gang's 270 kB of peers for every pending task of every assignment, only to learn the launch's size. Its cache had 64 entries, and
each task report replaced the key.

**Fix.** An assignment estimates the size from the gang's size and ports (`Launches.findPending`), and builds only the launches that it sends. `PeerContents` caches the peers by
placement, up to 16 MiB for each shard, as chunks of content. So a connection carries them once, and a miss costs about as much as the bytes that it sends. Every supported worker
already unpacks chunks. A worker's address is now limited to 255 bytes, which bounds a launch.

**What failed.** In the first rerun the grants flowed, but half of the tasks started and then the process of the 512 simulated workers stalled: each connection retained its own copy
of the chunks, up to 8 GiB in all. A worker's process now interns them.

**Cost.** The estimate is above the real size, so the window of 8 MiB holds 20 such launches in place of 30. While servers of 0.4.0 and 0.5.0 both run, they can
disagree on the last launches of a full window. A worker then ends a task that it has not yet reported, and its gang restarts.

**Test.** `AssignmentSenderTest.assignmentThatWithholdsGangsListsNoPeers` (39 MB allocated before, under 0.5 MB now) and `connectionCarriesThePeersOfAGangOnce`; both failed before.

**Rerun.** No lease ends. All 81,920 tasks run after 59 s, in which 11 GB of peers reach simulated workers with two processors.
