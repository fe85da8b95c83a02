# L2: a server that was restored with its memory voted without its entries (fixed where there is a witness)

**Found by.** A review of the documents (a model), which admitted it as a limit.

**How it showed.** Servers 1 and 2 of three commit a write. Server 1 is restored from a snapshot of its virtual machine, with its
memory, while server 2 is down. Servers 1 and 3 elect a leader, and the write gets 404. On real processes, the restore was a copy of
the data directory and of the files in `/dev/shm`; no virtual machine was available.

**Cause.** The high-water mark is in memory, so it was restored too, and the disk counted as intact.

**Fix.** The peers are the memory that does not roll back. `FrameCounter` counts received frames in `/dev/shm`, pings carry the
count, and a hello returns it. No TCP connection that has carried later data survives a restore, so the hello comes before any vote or
entry. A server that gets a count above its own records damage and exits, because its request ids and random state are outdated too.

The count is of received frames, because a count of time or of sent frames would catch up while the restored machine is disconnected.
It is kept for each peer, because an independent tester (a model) pointed out that a single count catches up through a peer that is no witness.
It is signed with a key that only its server has, so a peer's false report stops nobody (P5).

At first a peer kept the signed counts in its heap, so a restart of its process made it forget them. It now keeps them in `/dev/shm` too.
On real processes with a restarted witness, the job got 404 before that change and 200 after it.

**Not built.**

| Evidence | Why not |
|---|---|
| The wall clock jumps against the monotonic one | The guest's clock is corrected some time after it resumes, and the vote can come first. With one server down, recovery after each step would end the quorum, and a recovery that times out protects nothing |
| The hypervisor's generation id | Linux passes it to its random generator and logs one line, which an unprivileged server usually cannot read. It also changes when a snapshot is resumed and nothing was lost |

**What stays open.** A restored server that reaches only peers that have heard nothing from it since the snapshot, or have rebooted
since. The first have the state of a run in which that server was merely suspended, and in which they must elect a leader. For the second, the counts would have to be written to disk, which was not attempted.

**Tests.** `RecoveryTest.serverRestoredWithItsMemoryExitsAndThenRecovers` in `server`, and `FrameCounterTest`. On real processes the
job got 404 before the fix, and 200 after it; two of three servers kept their quorum across three pauses of 8 s with clock steps under
libfaketime. `RecoveryTest.serverRestoredWithItsMemoryElectsNoOneWhileTheOtherHolderIsCutOff` in `raft` has no witness, and is expected to fail.

**Cost.** About 15 bytes in each ping, and two more pages in `/dev/shm`. A cluster whose machines are all restored from snapshots of
different moments can need `tiller cluster recover --survivors`.
