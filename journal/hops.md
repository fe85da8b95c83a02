# Timing each hop of a start

[roofline.md](roofline.md) put a thread hand-off at 0.13 ms. That was the median latency, less the known floors, divided
by 21 hand-offs, so it could not say which of them to remove.

## How

| Option | Why not |
|---|---|
| The stage histograms in `/metrics` | Each covers other requests and entries, so they do not add up to one start |
| A trace context in each message | Changes the peer and worker protocols for a benchmark |
| A hook in `ServerHooks` | Must be passed through three environment interfaces, and needs its own buffers and transfer |

Servers emit a Flight Recorder event at 15 points, with `System.nanoTime`, which all processes of a host share. An event
carries only what is at hand: a job's name before the entry exists, and then a sequence, a log index or a task id. The
replayer joins them afterwards. A task belongs to the first entry whose highest task id is at least its own. Names are
ambiguous when a job's changes overlap, so only a change that follows 200 ms without one is used. That leaves out the
busiest jobs, and with them any wait behind a predecessor. The cost of recording was not measured.

## First figures

`run wave --scale 0.1 --hops`, one run, on 32 cores at a load average of 17 to 30, without the trained cache. **They show
proportions, not benchmark results.** Times are in ms since the previous point.

| Point | Update, p50 | mean | New job, p50 | mean | Between the two points |
|---|---|---|---|---|---|
| `sent` | 0.16 | 0.33 | 0.16 | 0.34 | The replayer's timer |
| `accepted` | 1.38 | 2.30 | 1.39 | 2.07 | JSON, the client's event loop, HTTP/2, authentication, parsing |
| `forwarded` | 0.10 | 0.32 | 0.10 | 0.31 | Hand-off |
| `received` | 0.29 | 0.59 | 0.29 | 0.62 | Hand-off and network |
| `queued` | 0.05 | 0.18 | 0.05 | 0.17 | Hand-off |
| `decided` | 0.11 | 0.14 | 0.09 | 0.12 | The decision |
| `planning` | | | 0.47 | 0.80 | Reconciliation, hand-offs and network |
| `planned` | | | 0.14 | 0.22 | The search |
| `proposed` | 0.13 | 0.58 | 0.52 | 1.21 | The plan's return, reconciliation, and the pacing of entries |
| `leader_appended` | 0.15 | 0.28 | 0.12 | 0.27 | Hand-off |
| `quorum_appended` | 0.23 | 0.34 | 0.21 | 0.32 | Network |
| `quorum_writing` | 0.08 | 0.48 | 0.09 | 0.56 | Hand-off, or the previous write |
| `quorum_written` | 0.39 | 0.76 | 0.35 | 0.94 | The synced write |
| `leader_committed` | 0.27 | 0.46 | 0.28 | 0.48 | Hand-off and network |
| `gateway_committed` | 0.18 | 0.34 | 0.17 | 0.32 | Network |
| `gateway_applied` | 0.22 | 0.34 | 0.11 | 0.25 | Hand-off and apply |
| `gateway_published` | 0.01 | 0.12 | 0.01 | 0.14 | On the leader, a follower's confirmation |
| `assigned` | 0.09 | 0.16 | 0.07 | 0.13 | Hand-off |
| `started` | 0.37 | 0.77 | 0.35 | 0.78 | Hand-off, network, the agent |
| Total | 4.80 | 8.47 | 5.71 | 10.05 | |

A hand-off by itself takes 0.05 to 0.15 ms at the median, so the old estimate was about right for each one. But the five
that stand alone add up to a tenth of a start. The largest part, more than a quarter, comes before a server has the command,
where no one had looked; these points do not divide it between the client and the server. Planning on the server that
takes the request could save a new job about 1 ms here, and one round trip on a network.
