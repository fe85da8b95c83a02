# Replacing SOFAJRaft in the server

## Problem

An independent history check lost acknowledged writes in ten schedules. All were in membership or recovery, where Tiller's
code met [SOFAJRaft](consensus-library.md), and none of that ran in the simulator. The server also had two of several
things, one for the library and one for the replica: a transport, a state transfer and a check of membership changes.

## The two designs

| | With SOFAJRaft, at `0d94a6b` | With the core, from `aa33a33` |
|---|---|---|
| Raft | A library with its own threads and locks; Tiller used eight of its private members | The `raft` module, on the event loop of the peer connections |
| In the simulator | A model of the log | The core, the driver and the storage classes, on a simulated `Disk` |
| Transport | Two ports; one side dialled the replica's connection | One port; both sides dial |
| State transfer | The log's snapshot file, and the replica's copy in the heap | The snapshot file |
| Timeouts between servers | Constants in each class | `Timeouts`, from three values |
| Lines in `consensus` | 3,939 | 1,947 |
| Lines in `consensus.storage` | 1,962 | 2,203 |
| Lines in `replica` | 3,975 | 3,561 |
| Lines in `network`, and `Timeouts` | 938 | 1,231 |
| Together | 10,814 | 8,942 |
| The `raft` module | | 3,438 |

The counts are of the commits just before and after the replacement. The server shrank by 1,872 lines. With the core,
the repository grew by 1,566, and lost a dependency. Storage grew by the `Disk` interface and by reading format version 1.

Full size, on a dedicated machine of 32 cores, alternately, three runs each. The new side is commit `2d5bf9e`, with
`--serial-changes`. It has every other change of that time too, including more frequent snapshots, so these figures
compare releases and not the core alone. No run had a violation.

| | With SOFAJRaft | With the core |
|---|---|---|
| `wave`, start p50, ms | 4.8, 4.5, 4.6 | 4.7, 4.7, 5.0 |
| `wave`, p99 | 25.7, 21.1, 20.8 | 22.8, 22.8, 25.2 |
| `wave`, max | 68, 56, 65 | 70, 65, 82 |
| `wave`, CPU-seconds per 1,000 placements | 1.05, 0.99, 0.98 | 1.01, 1.01, 1.07 |
| `wave`, disk writes, MiB/s | 46, 47, 47 | 57, 57, 56 |
| `leader-kill`, p99 | 35.3, 26.8, 29.7 | 29.9, 27.1, 31.9 |
| `leader-kill`, max | 374, 309, 376 | 267, 281, 368 |
| `leader-kill`, serving after start, s | 3.7, 3.4, 3.5 | 3.8, 3.9, 4.4 |

**A wrong guess:** fewer hand-offs were expected to lower the median. They did not. The medians of the wave are 2 to 8%
higher, which is about the spread between runs. A restarted server serves 0.4 s later, presumably because the fetched state
now passes through two disks.

## Threads

A commit crosses threads four times on its way: replica to event loop, the follower's event loop to its writer and back,
and event loop to replica. The core runs on the loop that reads the sockets, so a message and its answer cross none. The
writer takes everything that arrived during its last sync as one batch.

- **Syncing on the follower's event loop** would save two of the four. It was rejected again: a slow disk would look like
  a dead server, and would stop the statuses that report the slow disk.
- **The log calls its listener on the replica thread**, in tasks of 16 entries, and the core emits no more than 256 KiB
  ahead. That removed a thread and a blocking queue. It also removed parsing ahead of apply, which is 20% of the replica
  thread's samples during a replay.

## One state transfer

A server needs a peer's state in three cases: its entries were compacted, it is far behind, or its state is damaged.

| Option | Against |
|---|---|
| Always serialize a peer's live state | A live state is sent only after a majority has confirmed it. With one of three servers dead and one wiped, no majority can |
| Always send the stored snapshot | It can be older than a damaged server's position |
| **Send the stored snapshot, and take a new one first if it is too old** | A write to disk on both sides |

The third made two mechanisms unnecessary. A reloading server no longer buffers up to 128 MiB of entries: it stops
delivery, and asks for a snapshot that covers what it has seen. And a state can no longer be ahead of its log, because
the fetched snapshot becomes the log's start.

Snapshots on request would have shortened the log, which was kept up to the previous snapshot. So retention is now a time.

## One transport

With inbound connections to the leader blocked, followers with lower ids could not reach it, because the lower id dialled.
Now every server dials every address that it sends to. It sends on one of the two connections until that has been silent
for 240 ms longer than the other.

The first version closed the silent connection. Review showed a livelock: on a slow link, one 4 MiB frame takes longer
than that, and would be cut off at each attempt. The two connections now only swap roles.

Links are keyed by id and address, so a removed process cannot displace the new server with its id. The replica's
messages carry the epoch, and are dropped if the epoch or the sender's incarnation differs.

## The schedules

`MembershipScheduleTest` and `RecoveryScheduleTest` run the ten schedules on whole servers. Nine fail on `0d94a6b`. The
test of two rebooted servers does not reach its precondition there, so it shows nothing about the old code. The test of
concurrent changes may have failed there on a stale status instead of an undone change: it failed once on the new code under
heavy load too, before it required a linearizable status. Since then it has passed a run of 6,000 changes.

Two first drafts passed on the old code, and so tested nothing. The removed process needs five servers: of three, the
wiped one needs every other's answer anyway. And the test's partition delays bytes instead of dropping them, so after
healing, the dead leader's entries still arrived.

An existing test found a regression in the core: a wiped server that had its bounds answered no one, so it and a rebooted
server waited for each other.

The quadratic replay of a restarted leader was not in the log. The replica held back its own entries until a peer had
confirmed them, and scanned all of them for each one. Entries of an earlier process need no confirmation, because this
process has computed them a second time.

## Found afterwards

- **A stale removal.** In the simulator, a leader whose replica thread was blocked was elected again, and then executed a
  removal from its earlier term. Operations now name their term. A membership command that was delayed by more than 4 s
  is refused, like any other command.
- **A mistaken `cluster recover` on one server** made a second cluster, and the independent check moved a worker to it with a
  partition of 10 s. Exiting at any contact from a former leader would be wrong: after a right recovery, the lost servers
  can return with a quorum. So only the first 3 s count. The first fix merely waited while it heard that leader, and a later
  partition of 6 s let the epoch start. Now the evidence is stored.
- **A fork that exits is restarted** by its service manager, and would lead until it next met a peer. It now refuses to start.
- **Not solved:** with two voters, one whose state diverges cannot reload, because the other's state has no majority. It
  needs a restart.

## The upgrade

`bin/check-upgrade` upgrades five servers in turn, under the old release's wave, clients and workers.

Each row is one run on a shared machine. The first three are at a quarter of full size.

| Version | Load average | Without a leader, s | Writes lost | Tasks stopped |
|---|---|---|---|---|
| The third server is stopped at once | 48 | 9 | 0 | 0 |
| The same | 126 | 14 | 0 | 38,784 |
| It is stopped right after a snapshot, which the others fetch | About 90 | 8 | 0 | 0 |
| The same, at full size | 56 to 78 | 7 | 0 | 0 |

The gap was mostly the replay of the log since the old release's last snapshot, up to 45 s of the wave, and workers need
some seconds more to reconnect. So the steps now stop the third server right after a snapshot. A server that is far behind
also fetches a peer's *stored* snapshot while no majority can confirm a new one.

The first two cannot replay while they wait, because they
do not know what is committed. A private replay in advance was designed and not built: an operator who takes a minute
between servers leaves those two so far behind that they need the third's snapshot anyway.
