# Leaving a paused gateway

[Redundant paths](redundant-paths.md) later added further standbys, which deliver assignments too, and changed the delays of their replacement.

## Problem

Each of five servers is the gateway of a fifth of the workers. A killed server closes its connections, but a
paused one looks like a quiet one. Its 1,600 workers get no assignments until they notice, while the leader goes
on placing tasks on them. The target is a maximum start latency of 500 ms during such a pause.

## Options

- **Grant timeout only.** One connection. The worker reconnects elsewhere when a grant is late.
- **Ping.** One connection. The worker asks for the gateway's status every 100 ms, and reconnects if one
  request stays unanswered for an interval. Built in commit `97a37bd` and removed in the next one.
- **Standby.** A second, silent connection to another server. Servers already watch one another. When a majority
  finds one unresponsive, the others send `Takeover` on the standby connections of its workers.

## Measurements

Five servers and 8,000 simulated workers on one machine of 32 cores. The trace is that of
`tiller-bench generate follower-pause --scale 0.1`, with ten times the workers, a pause of 8 s from second 20,
and no requests after second 28. Idle CPU is the median of seconds 36 to 43, in cores. Other programs kept the
load average between 37 and 115, so latencies are noisy, and a design that needs more CPU is at a disadvantage.

Alternating runs of the first version:

| Design | Seed | Median before the pause, ms | Maximum around the pause, ms | Idle, servers | Idle, fleet | Live heap, MiB |
|---|---|---|---|---|---|---|
| Grant timeout | 1 | 10.0 | 4,396 | 2.35 | 0.79 | 228 |
| Grant timeout | 2 | 6.8 | 3,669 | 2.89 | 0.86 | 222 |
| Ping | 1 | 44.7 | 521 | 7.63 | 4.83 | 290 |
| Ping | 2 | 156 | 8,624 | 9.68 | 4.58 | 344 |
| Standby | 1 | 5.6 | 246 | 2.69 | 0.99 | 262 |
| Standby | 2 | 6.0 | 195 | 2.91 | 0.98 | 258 |
| Standby | 3 | 27.0 | 2,984 | 2.84 | 1.03 | 264 |

After the two fixes below, and with unrelated changes to the servers, not alternating:

| Design | Seed | Median before the pause, ms | Maximum around the pause, ms | Idle, servers | Idle, fleet |
|---|---|---|---|---|---|
| Standby | 1 | 7.3 | 207 | 1.73 | 0.89 |
| Standby | 2 | 6.0 | 159 | 1.73 | 0.83 |
| Standby | 3 | 8.8 | 230 | 1.74 | 0.90 |
| Ping, at the highest load average | 1 | 256 | 8,582 | 8.97 | 5.77 |

In the last run the checker flagged one task that an assignment stopped right after its start; the cause was not
found. No other run had a violation.

## Decision

Standby. It costs 8,000 more sockets, about 35 MiB of heap per server and at most 0.35 idle cores over all five.
Pings are 80,000 round trips a second, which took 5 to 7 more cores on the servers and 4 on the workers. They also
put 1,600 handshakes between the detection and the first assignment, and any stall of 100 ms looks like a pause.
So the ping design reconnects most when the machines have the least CPU to spare.

The grant timeout stays as the fallback, for a gateway that only this worker cannot reach, or that drops renewals.
`--no-standby` leaves only that, for fleets near the file limit.

With a standby, the remaining 160 to 250 ms are presumably the servers' own detection time; the worker's part is
one message on an open connection. That is within the target for the maximum. The pause is still visible: the p99
of its first second was 104 to 240 ms.

## What failed

**Distrust that outlived its cause.** A lying server could attract workers with `Takeover` and then drop their
renewals, so a worker ignores a gateway for 60 s after an overdue grant. In the third standby run the whole cluster
had stalled during setup. Workers then distrusted their standby, and fell back to the grant timeout: 2,984 ms. Now
distrust belongs to the connection, and ends when the overdue grant does arrive. A test reproduces the stall.

**Fixed connection timeouts.** Setup took up to 78 s, most of it waiting for workers to connect. Attempts timed out
after 2, 4 and then always 8 s, and an abandoned handshake still costs the server its CPU. A model with 1,000 real
agents and one handshake queue showed a collapse:

| Work in the queue for 2,000 handshakes | Before: time, attempts | After: time, attempts |
|---|---|---|
| 8 s | 23 s, 4,539 | 13 s, 2,000 |
| 16 s | not done in 600 s, 90,260 | 24 s, 2,001 |
| 32 s | not done in 600 s, 83,529 | 60 s, 2,915 |
| No queue, but every grant takes 6 s, for one minute | 18,757 attempts | 6,504 attempts |

Now an attempt is abandoned early only if a lease depends on it, after a fifth of that lease. Each attempt that cost
a handshake and did not help doubles the next delay, and a slow handshake delays the standby's. The three changes
were measured only together. Setup in the standby runs went from 40-78 s to 23-37 s, at similar load.

**Backoff that outlasted the lease.** The fix above let the delay grow to 16 s during an outage. In two `chaos` runs,
a few workers then lost both gateways after the quorum had returned, and their leases ended while they waited. Now
every delay and timeout on the way to a new primary is at most a quarter of the time that a running task has left,
with a floor. The price is more handshakes in the last seconds of a lease.

**One attempt at a time.** An attempt to a silent server blocked the next until its timeout. In a model of 500 workers without tasks
that lose their standby and then their primary, while one more server is silent, the slowest failover took 15.0 s. A shorter timeout would waste
handshakes, as above. Now an attempt that has had no answer for half a renewal interval stays open, and one more may start: 4.1 s.
A worker that had no connection when the attempt began does not do this, because then the whole fleet may be connecting.

**The order of two messages.** A worker that demoted a connection sent `Standby` and then asked for its status. The
gateway's immediate `Takeover` therefore arrived while the connection did not yet count as serving, and was ignored.
The status request now goes first, and 2 s of distrust keep two gateways from passing a worker back and forth.

## Handshakes that feed on themselves, at 50,000 workers

With 50,000 workers and eight servers on one machine, the setup of `large-fleet` fell to 500 jobs a second and
stayed there. No server had failed. The workers held 143,000 connections instead of 100,000 and opened 4,000 more each
second. One run for each row, on 24 to 32 vCPUs that other programs also used:

| Change | New connections/s | Setup |
|---|---|---|
| None | About 4,000 | 40,000 of 250,000 jobs after 80 s; stopped |
| No third connection while grants arrive late through two gateways | About 1,700 | 48,000 after 70 s; stopped |
| And an accept queue of 512 instead of 4,096, and ten servers | About 2,000 | Complete in 130 s; no lease expired |

- Only a timely grant ended the search for another gateway, so a cluster that was merely slow got a handshake from
  every worker every few seconds. In the model above, a minute of grants that take 6 s now costs 1,000 attempts
  instead of 6,504.
- Every accept queue was full. At the 220 connections a second that a starved server accepted, the wait was 19 s, and the
  timeout is 10 s, so all that work was wasted. A dropped SYN costs the server nothing.
- The simulated workers share one source address. Beyond about 14,000 connections to one server, 62% of their
  handshake threads' time was in the kernel, presumably in the search for a free port, which tries the even ports
  first. `large-fleet` now has ten servers, with 10,000 connections each.

Handshakes still took a quarter of the CPU in the third run, which never left saturation. Rebalancing alone can make
1,250 a second, so an overdue grant now postpones it; that was not measured by itself. A worker also tries a third
gateway within 0.5 s of its first overdue grant. Waiting for the second would add 2 to 3 s to the failover from a
partition, so that stays.

## Three classes

These fixes grew `GatewayLinks` to 570 lines with three jobs. It now keeps only the roles; `GatewayLink` is one connection, and `ConnectAttempts`
paces and times out new ones. No decision changed.
