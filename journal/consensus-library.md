# Consensus library

This is the choice of version 0.1.0. [A consensus core](consensus-core.md) has replaced SOFAJRaft.

## Problem

Tiller needs a Raft log with millisecond commits, failover well under a second, and no loss of
acknowledged entries when a voter returns with an old disk.

## Options

Five JDK 25 processes on loopback, one disk with fsync, 1 KiB entries. The runs were short and on a
shared machine: latency varied by up to 2x between rounds, and throughput by 3x.

| | **SOFAJRaft 1.4.1** | Ratis 3.3.1 | MicroRaft 0.9 |
|---|---|---|---|
| Commit p50/p99 at 2,000/s, ms | 1.8/3.1 | 2.8/13.1 | 1.2/2.1 |
| Maximum entries/s | 64,000 | 57,000 | 237,000 |
| Idle failover, ms | 407–738 | 660–916 | 2,112–3,065 |
| Fault found | None that its extension points cannot fix | Stale linearizable reads in 6 of 6 trials | Skips an entry whose apply throws, and diverges |

All three lost committed entries with a wiped voter, so [recovery](recovery.md) is needed with any
of them. JRaft lets transport, storage and timers be replaced. Tiller replaces all three, and keeps
the state machine of elections, replication and joint consensus. Bolt, Hessian and RocksDB are
excluded from the class path.

## What each change gained

Five bare log processes, 500 entries/s of 300 bytes, three alternating rounds of 6 s. The machine's
load average was 80 to 170 on 32 cores, so only differences that held in all rounds count.

| Variant | Follower p50 minus leader p50, ms | Leader's cores |
|---|---|---|
| As built | 0.56, 0.56, 0.33 | 0.69, 0.75, 0.74 |
| Without commit notices | 2.8, 2.7, 2.1 | 0.62, 0.69, 0.73 |
| Replicators woken in JRaft's pool instead of on the event loop | 0.53, 0.30, 0.39 | 0.88, 0.85, 0.99 |
| Without the cache of recent entries | 0.61, 0.28, 0.75 | 0.75, 0.71, 0.68 |

- **Commit notices.** JRaft tells followers of a commit with the next append or heartbeat. A trailing
  no-op entry would fix that at the cost of a sync on every server. A notice is one message without a
  response. It names the entry's term, so it stays true if the sender has just been deposed.
- **Wake-ups on the event loop** save about 0.18 of the leader's cores.
- **The cache** made no measurable difference. The guess was that JRaft's lookup of the previous
  entry's term, one `pread` for each request, would matter. It stays because it keeps the event loop
  from reading the disk in the steady state, which was not measured under memory pressure.

## CPU is paid per round, not per byte

| Entries/s | Cores, all five | Commit p50/p99 on the leader, ms | Load average |
|---|---|---|---|
| 1,000 (while being profiled) | 3.5 | 1.1/3.1 | 17 |
| 2,000 | 4.5 | 0.9/3.2 | 8 |

That is far more than expected. In the profile, 51% was the kernel (context switches in the virtual
machine, `fdatasync`, `sendto`), and 22% was `libjvm`, mostly the JIT compiler 15 s after the start. One
round is 12 messages, 5 syncs and about 30 thread wake-ups, whatever it carries. So the lever is the
number of entries per second, which the controller sets. Syncing on the follower's event loop would
save two wake-ups, but a slow disk would then look like a dead server; it was not built.

## Behaviour of JRaft that needed a countermeasure

| Behaviour | Countermeasure |
|---|---|
| A snapshot request without new entries deletes the whole log | The scheduler never makes one |
| A second snapshot on the leader invalidates an installation in progress | The leader defers it. Without that, the slow-installation test fails |
| A blocked state machine fills the apply queue, and JRaft then blocks under its node lock | The commit index is withheld beyond a backlog of 4,096. With 17,000 single commits, a blocked follower still voted; without the limit, no leader was elected. The test in the repository uses larger batches to stay short, and passes without the limit too |
| After a failed transfer, the leader resumes the same term | It starts a new election, so that the listener sees each term once |
| It continues after it fails to persist a term | Nothing is answered after a failed write |
| Its choice of successor can be a dead follower | The successor is the responsive voter that has applied most |
| It reports neither learners nor every configuration | Configurations are read from its log manager |
| A learner cannot become a voter in one change | The server leaves the configuration and rejoins |
| Its timer wheels tick every millisecond | Replaced through the timer SPI |

`RaftNode` reaches eight non-public members of `NodeImpl` through method and variable handles. That
ties Tiller to this JRaft version; the class fails to load if one is missing. A fork would have been
cleaner to read, but would put 3,700 lines of someone else's node into this repository.
