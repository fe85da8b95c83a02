# L2: a server that is restored with its memory votes without its entries (open)

**Found by.** A review of the documents (a model), which admitted it as a limit.

**How it shows.** Servers 1 and 2 of three commit a write. Server 1 is restored from a snapshot of its virtual machine, with its
memory, while server 2 is cut off. Servers 1 and 3 elect a leader without the write. It was reproduced on the consensus core only;
no virtual machine was available.

**Why it stays open.** Compare that run with one in which server 1 was merely suspended at the moment of the snapshot, and the write
never committed. Server 1 has the same memory, disk and mark in both, and server 3, which was cut off meanwhile, has seen the same
messages. In the second run they are a healthy majority, and must elect a leader. So only evidence from outside the process can help:

| Evidence | Why it is no fix |
|---|---|
| The wall clock jumps against the monotonic one | The guest's clock is corrected some time after it resumes, and the vote can come first. And any correction of a clock, with one server down, would end the quorum, although wall clocks may be wrong |
| The hypervisor's generation id | It needs the support of the hypervisor and the kernel, and could not be tried or tested here |
| Recover whenever all connections were lost | A short network outage with one server down would end the quorum |

Reboot a restored machine before connecting it. That removes the mark, and the server then recovers.

**Test.** `RecoveryTest.serverRestoredWithItsMemoryElectsNoOneWhileTheOtherHolderIsCutOff`, expected to fail.
