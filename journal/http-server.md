# The HTTP server and its threads

Written after the decision, from the code, the commits and other entries. No other HTTP server was built into Tiller or
measured, and neither were other thread counts: those choices rest on reasoning.

## Problem

The API shares a process with the log and the gateway, and no amount of client traffic may delay a lease renewal. It carries
thousands of small writes a second, each of which waits for a commit. It also carries reads that visit 250,000 tasks, and
backups, which must not delay those writes.

## Choice

**Vert.x core** (`bbde671`) serves HTTP/1.1 and HTTP/2 on one port. It runs on Netty, which the [transport](transport.md) already uses,
and a request that waits for the log holds no thread. The client needs HTTP/2, to keep one connection to each server
([client-hedging.md](client-hedging.md#transport)). Routing is Tiller's own table of routes, which also yields the OpenAPI document.

**It has its own event loops**, one or, from eight cores, two. Sharing those of the workers or peers would let clients delay
renewals and status messages; that was not tried. Small job changes are parsed and answered on these loops.

**Longer work goes to three bounded executors.** A full queue gives 429.

| Executor | Work | Threads | Queue |
|---|---|---|---|
| `http-scan` | Lists, plans, metrics, the OpenAPI document, and their encoding | One more than the event loops | 256 |
| `http-body` | Parsing a request body over 16 KiB | The same | 256 |
| `http-stream` | Backups and long pages, in chunks of 256 KiB at the client's pace | 4 | 4, because each retains a state |

## Numbers

- At 10,000 puts a second to one server, the event loops used 40 to 69 µs of CPU for each request
  ([client-hedging.md](client-hedging.md#transport)).
- With streaming and the other changes of [cli.md](cli.md#long-lists), which were measured only together, `task list --json`
  went from 5.9 to 1.7 s. The gain of the separate executors was not measured.

## What failed

- **One executor was not enough.** The first version had only `http-scan`, so a large write queued behind lists. A list that
  finished early was encoded on the event loop, and so was the OpenAPI document. A review found these, and `b95ea8d` fixed them.
- **Buffering a backup** copied it three times in memory. It is now streamed.
- **Separate threads do not isolate fully.** Beside continuous reads, the wave's p99 was 52 ms instead of 27. The
  cause was not traced ([cli.md](cli.md#do-reads-disturb-a-wave)).

Two behaviours of Vert.x had to be accommodated. Its blocked-thread checker reports each pause of the whole process, so its limit
is disabled for the event loops. And it closes a connection after 200 stream resets in 30 s, so the client does not reset a hedged attempt that has lost.
