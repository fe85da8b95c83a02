# A server that is only far away

## Problem

A fifth server 40 ms from the others was excluded as slow for ever. On real processes it answered 3 of 100 writes.

## Options

A constant delay on a slow link and a long link look the same, so only history tells them apart.

| Option | Verdict |
|---|---|
| Ignore a follower's round trip | Not built. A server whose network degrades would keep its workers |
| A higher limit | Not built. No constant suits both a second site and another continent |
| Use the servers' `site` | Not built. It would need configuration, and says nothing about distance |
| **Subtract the peer's shortest round trip, which rises by 1 ms a second** | Chosen |

A server that is distant from its start is never excluded: it answered 100 of 100 writes. A sudden delay excludes it until that has become its distance, which takes about 70 s for 100 ms.
A leader's distance counts in full, so a distant leader is replaced.

## Workers and clients

The client already avoids a server whose readiness probes are later than the others'; `DistantServerTest` passed for it without a change.

A worker chose its primary by hash. It now times the status requests that it sends on each connection every 20 to 60 s, and moves to a standby whose last two round trips were under half of the primary's.
With one sample, a slow handshake would move it. Of 15 simulated workers near the distant server, 2 used it before, and over 6 after. This did not run on real processes.
The hash still chooses a worker's three connections, so two workers in five near that server have none to it.

## Syncs on the replica thread

We searched for the callers of a sync outside the log's storage. They run at startup, on `files` or on `background`.
