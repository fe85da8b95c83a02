# Catching up from a peer's state

## Problem

A restarted server should serve within 5 s. It replayed the log since its last snapshot: up to 35 s of
the wave plus its downtime, at three to four times real time. That took 8.4 s on a quiet machine and 18
to 37 s on separate 8-core machines. An empty server was faster than one with its data.

## Options

- **More frequent snapshots.** At one every 15 s the estimate was still 5.3 s on average and 7 s at worst,
  for about 4% more CPU all the time. Not built.
- **The reload that repairs a diverged replica.** It stops applying and buffers entries, so a server
  would depend on peers that may not exist, as after a restart of the whole cluster.
- **The same transfer, racing with replay.** The server keeps applying its log. If a peer's state arrives
  first, it replaces the local one and the entries up to it are skipped. Chosen: a failed fetch costs nothing.

A fetch starts at a lag of 6,000 entries, or a sixth of the job count if that is more, once until the
server has caught up. It prefers a follower as its source. One request asks for 8 MiB, because each
answer waits behind the entries that the receiver is replaying.

## Results

`follower-restart` cut to 36 s, one run each on 24 cores of a shared machine. The host's noise differed
more than the rows do, so the median start latency is given as its measure.

| Server | Serving after, s | Median start, ms |
|---|---|---|
| Trained cache, replay only | 8.9 | 7.3 |
| With the fetch | 7.0 | 11.2 |
| And each worker's slot list built once on load, instead of copied for each slot | 6.4 | 9.9 |
| The same, on a quiet host | 5.1 | 4.6 |

In the last run the JVM took 1.6 s to reach its peers, the fetch 2.6 s, and the entries that had
committed meanwhile 0.8 s. On a dedicated machine the whole took 3.7 s. Serializing, sending and parsing
run in turn; overlapping them would save about a second more.

## What failed

The first version trusted a source whose last status said that a majority agreed with it. That was
rare enough for a repair, but not for a routine path: the independent review showed in the simulator that
with three servers a diverged follower could be copied, become the majority, and make the healthy leader
reload the damage. A source now sends only a state that a majority has confirmed after the request. The
review also found that a snapshot could store a state that was ahead of its log index.

A restart of the whole cluster has no source, and still replays.

## Overlapping the steps of a fetch

On real machines a restart under the wave took 4.7 to 6.2 s. One such start, with the duration of each step logged:

| Step | s |
|---|---|
| The JVM, the configuration and the files, until the peers are connected | 1.7 |
| The source confirms and writes a snapshot | 0.9 |
| 34 MB arrive, at 512 KiB for each round trip | 1.2 |
| Parsing | 1.3 |
| Replaying what committed meanwhile, and keeping up for 0.3 s | 1.2 |

The start-up syncs and the epoch probe added nothing visible: from the first log line to service, 0.2.0 took 4.1 s and this
version 3.5 and 3.6 s, in one run and two.

- The source encodes on four threads while a peer is far behind. The run above already has this change.
- A request yields four chunks. A source of 0.2.0 ignores the count and sends one.
- The parser runs beside the transfer. It is fed bytes instead of reading a stream, because the simulator cannot block a thread.
  The state is installed only once the file is verified and durable.
- A fetch ends when the replay overtakes it. One had continued for 11 s after its server was serving.
- The lag at which a fetch starts grows by one entry for each 32 KiB of content. Fetching the 600 MB of `large-specs` took
  28 s until service, and replaying 19 s. The constant is an estimate from those two runs, and was [later lowered](restart-phases.md#changes).

A fetch that transfers only the chunks that the receiver lacks would remove most of both. It is not built.
