# How often a server takes a snapshot

## Problem

After a power loss of all servers, each loads its snapshot and replays the log since. With snapshots 35 s apart, that
outlasted the lease: `full-restart` at half size stopped 110,648 tasks. The machine's load average was about 90, but real
machines had shown the same, with 11 to 15 s until service.

A profile of the replay showed nothing to remove: 91% of the replica thread's samples were in `EntryApplier`, a fifth of
those in parsing, and the rest spread over slots, workers and digests. So the lever is the amount of log.

## Options

| Option | Replay, in seconds of the wave | Cost |
|---|---|---|
| Every 35 s | 35 | |
| Every 35 s, staggered by 7 s; the others fetch the newest | 7, and a second load | A schedule across servers. Not built |
| **Every 9 s or more, in turns** | 10 to 15 | 3.5 times the snapshots |

Frequent snapshots had been rejected twice, because the log was kept only back to the previous one. Retention is now
separate, at 36 s.

## Results

At full size the five servers write 57 MiB/s instead of 47, and a snapshot takes about 0.6 s. The wave's p99 and CPU are
[within or near the spread of the previous release](consensus-driver.md#the-two-designs), measured together with other changes.

One run each at full size, on a dedicated machine whose host was partly contended:

| Scenario | Serving after start, s | Target | Leases expired |
|---|---|---|---|
| `full-restart` | 7.9 | 5 | 0 |
| `follower-restart` | 4.2 | 2 | 0 |
| `large-specs` | 18.0 | 5 | 0 |

Two more changes shorten a restart, and neither was measured by itself. A server cancels the load of its own snapshot once
a later one arrives. After a restart of a majority, servers fetch the newest stored snapshot instead of each replaying
from its own.
