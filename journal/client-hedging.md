# Hedging in the client

## Problem

A paused server holds a fifth of the clients' requests. Its kernel still accepts connections and bytes,
so nothing fails: the requests wait. With retries but no hedging, `follower-pause` had a p99 start
latency of 15 s, which is the client's timeout.

Sending an unanswered request to a second server fixes that. But during an election, or under overload,
every request is late, and hedging all of them multiplies the load when the cluster can least take it.
The client has to tell "this server is slow" from "the cluster is slow".

## Options

Each policy ran in the harness of `DispatcherTest`: the real dispatcher, a manual clock, five simulated
servers that answer in 3 ms, and 2,000 requests a second. The harness does not slow a server down under
extra load, so it understates the harm of a hedge. The cases:

- **Pause:** one server stops for 20 s.
- **Election:** all stop for 1 s, then resume 1 ms apart.
- **Slow:** all take 300 ms, for 3 s.
- **Slow and pause:** all take 300 ms, and one then stops.

Each cell is the worst latency and the number of hedges.

| Policy | Pause | Election | Slow | Slow and pause |
|---|---|---|---|---|
| No hedging | 15 s, 0 | 1.0 s, 0 | 300 ms, 0 | 15 s, 0 |
| Hedge after an adaptive delay | 21 ms, 9,000 | 1.0 s, 7,400 | 300 ms, 12,000 | 383 ms, 16,000 |
| + avoid a server whose hedge won | 21 ms, 8 | 1.0 s, 7,400 | 300 ms, 12,000 | 383 ms, 16,000 |
| + at most 10 hedges a second | 21 ms, 8 | 1.0 s, 19 | 300 ms, 42 | 15 s, 172 |
| + any number, given a prompt reply elsewhere | 21 ms, 7 | 1.0 s, 386 | 300 ms, 42 | 15 s, 172 |
| or: any number, given a round trip elsewhere (**chosen**) | 21 ms, 7 | 1.0 s, 19 | 300 ms, 42 | 908 ms, 295 |

The delay is twice the smoothed latency plus four deviations, within 15 to 80 ms. Avoidance removes the
cost of a long pause. The token bucket removes the storms, but by itself it strands the requests that
were already on the paused server: they leave at 10 a second. Something must lift the limit when the
fault is clearly one server's.

**A wrong guess.** The first such rule was: another server has answered a later request within 80 ms. It
passed the first tests and was used for a while. Reading it again beside runs on an overloaded machine
showed two holes, and the last two test cases were written to confirm them. A cluster that is slower than
80 ms never gives that evidence. And after an election the youngest waiting requests are answered
"promptly", so the backlog of a server that resumes a millisecond later is hedged.

**The chosen rule** has no threshold. An attempt is *overtaken* when any server answers a later one. It is
hedged freely once a request sent after that moment has been answered too, while its own server has
answered nothing newer. A whole round trip has then passed, however long a round trip is. The tokens
remain for a client with a single request, such as the CLI, which can have no evidence.

An avoided server gets readiness probes, not users' requests, until it answers one.

## On real processes

`bin/tiller-bench run follower-pause --scale 0.1`: 200 changes and 50 reads a second, with one follower
stopped for 20 s. These are single runs on 32 cores that other work kept at a load average of 35 to 70.
That noise dominates every latency below a few seconds, so only the first row's latency and the counts
mean much. They were taken with the "prompt reply" rule, before the chosen one existed; that one has been
measured only in the harness.

| Policy | Seed | Start p99 | Start max | Read max | Hedges | Failed requests |
|---|---|---|---|---|---|---|
| No hedging | 2 | 15,063 ms | 15,183 ms | 15,144 ms | 0 | 214 |
| Adaptive delay only | 2 | 143 ms | 733 ms | 284 ms | 1,209 | 0 |
| Avoidance, tokens and evidence | 2 | 309 ms | 1,397 ms | 386 ms | 126 | 0 |
| Avoidance, tokens and evidence | 1 | 63 ms | 367 ms | 118 ms | 34 | 0 |

The plain delay had the better tail on seed 2. That may be real and not only noise: when servers are
descheduled at random, hedging everything does cut the tail. It pays for that with the storms above.

## What hedging requires of the servers

A losing attempt cannot be recalled. The paused server forwards it when it resumes, 20 s later. So the
controller records the idempotency key of *every* decided write, including "unchanged" and refusals.
Otherwise a late copy of a delete that was "unchanged" could stop a job that was created since.

A new token's secret is generated by the client for the same reason: two servers would each invent one.

The client reports "refused" only if no attempt can still apply. One lost response or unanswered attempt
makes a timeout "outcome unknown", even if every later attempt got a 503.

## Transport

One HTTP/2 connection to each server, on Netty. HTTP/1.1 needs a connection for each waiting request,
which at 10,000 requests a second is thousands of TLS handshakes during an election; it was not built.
Losing attempts are not reset, since Vert.x closes a connection after 200 resets in 30 s.

With 10,000 puts a second to one server, a warm client process used 64 to 107 µs of CPU for each
request, its load generator included. The server's HTTP event loops used 40 to 69 µs. A cold client used
about 600 µs over its first 50,000 requests, mostly in the JIT compiler, and on that loaded machine it
fell 7 s or more behind; in two cold runs, at load averages of 85 and 200, most requests timed out.

A profile of a client that was catching up showed 183 of 750 samples in Netty visiting every open stream
whenever the socket crossed its 64 KiB water mark. A mark of 16 MiB left about 1 of 450. The cold start was
no faster for it.

## Ordered changes, slow servers and probes

The rule above compares requests, and fails where there is nothing to compare. A job that changes often stays on one server,
so a client with only that job never saw another server answer. A server that was slow, but answered, passed its
readiness probe after 200 ms and got its full share back. `ClientFailoverTest` showed both, with the shipped client in the simulator:
500 changes a second, five servers, and two followers faulty at once. Each cell is the slowest acknowledgement in ms, for one job and for 200.

| Fault | Before | After |
|---|---|---|
| Killed | 3, 3 | 3, 3 |
| Power loss, a pause, or no packet sent | 53 to 55, 20 to 21 | 35 to 36, 18 to 20 |
| Cut off from the other servers only | 52, 22 | 35, 20 |
| A stuck replica thread | 54, 52 | 35, 18 |
| Sent packets delayed by 60 to 300 ms | 250, 94 | 35, 18 |
| 10 to 30% of the sent packets lost | 86, 54 | 20, 18 |
| A slow processor | 42, 38 | 44, 43 |
| No packet received | 19, 20 | 36, 20 |

After the leader's silent failure, the backlog was answered 24 to 30 ms after the new leader's first commit, and now 19 to 23 ms.
35 ms is two hedge delays: the first hedge went to the other faulty server. These changes went in together.

- **Probes compare servers without the leader.** A late request makes the client probe its server, and if that probe is late
  too, all others. The server is avoided once its probe trails an answered one by the hedge delay and two round trips. This works during an election
  and under overload, when no request is answered soon. With all servers at 300 ms and one paused, the slowest request fell from 908 ms to under 750.
  Probing all servers at the first late request would save half a hedge delay, but makes each CLI open five connections whenever the cluster is slow.
- **One rule moves requests.** A call is sent again whenever it has no attempt on a server that the client trusts. Successors
  follow only then, or when their predecessor's hedge has evidence or has won; before, each hedge took up to 128 along.
- **A server returns after four prompt probes**, and its share then rises over 2 s. Two servers that stayed slow for 10 s got no request.
- **Evidence is kept for each flow**: reads, and the writes to each namespace. The leader serves reads first, so under overload an answered read had
  "overtaken" every write.

On real machines (`wave`, two followers faulty, round trips of 1.8 ms, one run at the first of these commits), the slowest acknowledgement was
104 ms with 100 ms of delay, 85 with 15% loss, 114 when cut off, 83 when cut off from the servers only, and 109 after a power loss.
Without a fault it was 67 ms.

### A wrong guess: 80 ms is late under any load

The first version avoided a server whose probe was 80 ms late, and moved all its requests. On real machines under overload, with
latencies of 600 ms and collections of 60 ms, that made 63,393 hedges for 600,000 changes: exactly the budget. Two servers
had almost no refusals and three had 6,000 each, so two seem to have been avoided for most of the run. Two tests reproduce it.

| Case, at 2,000 requests a second | Hedges, first version | Now |
|---|---|---|
| All servers take 600 ms, and one after another pauses for 150 ms | 3,253 | Under 50 |
| The servers take 200 to 800 ms | 2,110 | Under 100 |

A delay below a third of the cluster's latency now avoids no server. A request stays on an avoided server until it is as old as a typical
answer, since its copy would join the end of the same queue. And a server that still answers is compared with its own recent latency too. That
last rule came from the simulator: a saturated leader answers its own clients later than the followers do, which had caused 1,239 hedges in 2 s.

That was not enough. The next run on real machines still had 39,719 hedges for 300,000 changes, and the simulator had none, also with collections.
Counting resends by cause, on overloaded processes of one machine, showed 3,800 hedges of requests that had waited about twice the smoothed latency, on servers
that had been silent for 80 ms. Overloaded servers answer in bursts, and the smoothed latency remembers only the last eight answers. The hedges that won
got 21 servers avoided, and with 21 verdicts of probes moved 15,000 more requests. So a second average now spans 0.5 s, which an election's backlog hardly raises.
While it exceeds 40 ms, a request whose server has since passed a probe is hedged only after eight times the excess. In a test in which
one server after another takes 900 ms and the rest 150, hedges fell from 2,038 to under 100. The cost: under overload, a server that is cut off from the others only
holds its requests until it says that it is unavailable, or for that longer delay.

### A registry's 503

A 503 meant "this server is unavailable", so one submission with a failing registry made the client avoid every server. It also
retried until its timeout, when a lookup was in flight, and so reported an unknown outcome for a write that nothing had accepted. The problem document now names the field
`image`. Such a call backs off by itself, is not hedged again, and ends as refused once less time is left than 1.5 lookups took.
