# N810: unfinished handshakes counted against no limit

**Found by** the runs for [N703](bug-N703-exclusion-fills-other-servers.md) (a model).

**Cause.** The worker port counted a socket after its handshake, and only with a certificate. The HTTP port counted it after its handshake, and the peer port never.

**Fix.** `HandshakeLimit` is a handler of all three listening sockets. It counts a socket until another limit does. A client without a certificate counts for its whole life.

| At the limit | Problem |
|---|---|
| Refuse new sockets, or stop accepting | Idle sockets keep workers out for their timeout of 10 s |
| Close the oldest | In a storm the oldest is a real worker that is about to finish, so none does |
| Close the oldest above an age | The age includes the server's own delay: 2,048 handshakes take 4 s |
| **Close one whose client has stalled; otherwise stop accepting** | Chosen; the others were rejected by reasoning |

A client has stalled if the server has had nothing to answer after 250 ms, or the handshake is unfinished 3 s after the first answer. Single bytes extend neither.
Each timeout takes effect only after the event loop has polled the socket again, and the HTTP port's pool for TLS tasks has reached what was queued before. Below the limit, a stalled socket keeps its 10 s.

## Results

Single runs on loopback, at a load average of 50 to 90.

One real server with 1,024 open files. Each port gets 450 sockets that send nothing or three bytes, and reconnect when closed. Then a real worker enrols.

| Version | Open files | "Too many open files" | `cluster status` | Worker ready |
|---|---|---|---|---|
| 0.4.0 | 1,024 | 219 times | 7.4 s | Not after 72 s |
| Fixed | 242 | Never | 2.3 s | After 11 s |

8,000 clients connect at once to the real transport in the same process, with two threads on each side. A failed attempt is repeated within a second.

| Limit, in the order of the runs | All connected after | Failed attempts |
|---|---|---|
| None, with cold code | 21.7 s | 7,896 |
| 17 | 15.8 s | 12,368 |
| 625 | 8.9 s | 4,554 |
| 2,048 | 9.4 s | 7,460 |
| None, warm | 4.7 s | 2,673 |

No limit prevented progress. The load varied too much to say what a limit costs; it may be a factor of two in such a storm.

## What remains

- A port displaces at most its limit in idle sockets every 250 ms, or in answered ones every 3 s: 8,192 and 680 a second with 65,536 open files. A faster source fills the kernel's queue, and workers then need several attempts. There are no shares by address.
- A displaced socket is closed by its own event loop, so up to twice the limit can be open for a moment.
- Workers leave 2,048 files to everything else. On a server at its limit of workers, floods of all three ports can exceed those.

**Tests.** `WorkerListenerTest.unfinishedHandshakesCountAgainstTheLimit`, which was expected to fail; `HandshakeLimitTest`; `RequestLimitsTest.requestDisplacesSocketsThatHaveSentNothing`.
