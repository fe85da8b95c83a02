# Redundant paths to a worker

## Problem

On ten machines the servers got over a fault in about 0.5 s, but jobs waited 2.5 to 7.3 s. A worker heard from its primary gateway only, and
left it on a majority's verdict or after a late grant. A lossy server got no verdict, and a tenth of the workers had both their gateways among any two
servers. Those waited for two grant timeouts and a handshake.

## Options for delivery

Both give a worker one connection more than the cluster can lose servers.

- **All send.** Every gateway sends every assignment, and the first copy counts.
- **Notices.** A standby gateway waits 20 ms. If the state does not yet show the start or stop, it sends the version, and the worker fetches the
  assignment if it lacks it. Most assignments then cost no further message. Built in "Send standby connections only the version of a late assignment",
  and removed in the next commit.

Five servers and 8,000 workers on real machines, under the wave, with the faults one after another. Start latency as p50, p99 and maximum, in ms.
Each column is one run on the same machines. The last two have the same seed, and include other changes since 0.2.0.

| Fault | 0.2.0 | All send | Notices |
|---|---|---|---|
| None | 14, 45, 131 | 16, 54, 102 | 13, 45, 98 |
| The leader loses power | 16, 250, 587 | 16, 121, 597 | 15, 286, 1,263 |
| The leader's packets take 100 ms longer | 15, 348, 758 | 15, 160, 404 | 18, 257, 895 |
| The leader loses 15% of its packets | 26, 457, 2,530 | 12, 47, 117 | 16, 184, 564 |
| The leader and a follower are cut off | 18, 309, 3,357 | 20, 360, 1,676 | 23, 405, 1,593 |
| The same, from the servers only, 12 s later | 18, 3,184, 7,307 | 19, 110, 5,506 | 20, 243, 6,023 |
| Two followers lose 15% | | 16, 53, 104 | 17, 61, 197 |
| Two followers are cut off | | 20, 138, 346 | 17, 62, 129 |
| Servers' CPU-seconds per 1,000 placements | 1.34 | 1.33 | 1.37 |
| Fleet's cores | 2.7 | 3.1 | 3.5 |

Wherever a maximum exceeds 250 ms, the slowest acknowledgement was about as long, and so the election or the client set it, with two exceptions besides 0.2.0:
the 564 ms of notices under loss, and the sixth row (see "Replacing connections"). The runs are too noisy to rank the designs without a fault.

**All send** stays. I expected notices to be clearly cheaper, and no saving showed: it is less than the difference between two runs.
They were slower under loss, and add 20 ms and a round trip to every start behind a faulty gateway. In the simulator, all send delivers within 2 ms of the commit
under any fault of two gateways, and notices within 40 ms.

## Three streams of deltas

A delta follows the last assignment of its own connection, and the worker is usually past that base. [Earlier](worker-protocol.md#deltas) I rejected such a
delta, because it would miss a task that came and went in between. That matters: the task may have been declared lost, and the next grant would extend its lease.
A copy of the assignment for each connection would solve it at three times the memory. Task ids increase, which is cheaper: the worker remembers the highest
id in each connection's base, and a task above it that the delta omits has gone.

A gateway knows only an earlier position of the worker, since other gateways advance it. So the worker makes the last check. A message of its own term is
in its history. One of another term carries the end of the worker's term in the gateway's history, which must not precede the worker's position.
Asking the gateway to echo the exact position would be simpler, but would cost a round trip just after each election.

Two mistakes, both found by the simulator:

- I compared generations too. A change of members raises the generation within a term, so worker and gateway rejected and resent an assignment for ever.
- Reports advance the known position while a renewal is held. A barrier from before that position then "proved" a fork, in one of 100,480 seeds.

## Reports and requests

| Option | Verdict |
|---|---|
| Send each report on all connections | Three times the reports on the leader's thread |
| Send it to the gateway whose assignment came first | A lossy gateway is often first |
| The gateway acknowledges on receipt | Misses a gateway that is cut off from its peers |
| **The gateway acknowledges once the leader has decided; a late message goes to all standbys** | One more message for each report |

Only the last was built. The timeout is 50 ms, or three times the lower of the last two latencies, so an overloaded cluster gets two duplicates from a worker and then
none. The standby that answers first becomes primary, which moves renewals and subscriptions too. Without this, a report took up to 1.1 s in the first seed of `RedundantPathsTest`; with it, 52 ms.
An overdue grant now asks all standbys for their status and takes the first to answer, so a second dead gateway costs no second timeout.

One closed connection used to make a worker ineligible. Waiting 5 s instead would place tasks on a dead worker, where they wait for their lease to end. So each gateway reports its
own loss, and the leader counts them. A killed agent is ineligible as quickly as before.

## Grants behind launches

While 250,000 tasks with specs of up to 10 KB started, 1,603 healthy tasks lost their leases in one run, before this work, and 599 in another. No server was slow.
A grant counts only after its assignment, and follows up to 16 MiB of launches on its connection. The simulated workers, 1,000 to a thread, probably needed
about 15 s for what was in their sockets; that is inferred from the fleet's profile. A worker on a slow link has the same fault, and `LaunchBurstTest` reproduces it at 50 kB/s.

A grant that names an older version would break P3, since another gateway may have delivered a task that has been lost since. Instead an assignment may list a task by its id alone.
Versions and grants then stay small and timely, and the worker requests launches 32 KiB at a time. A standby lists every launch above 1 KiB that way, so large content
crosses the network once, and a faulty primary delays such a start by one timeout. For large launches the result is close to the design with notices.

With launches of 100 kB at 50 kB/s the first version still lost leases. Overdue grants led to new connections, and each began with the same launch. Now a whole assignment
withholds large launches too, no launch is requested while a grant is overdue, and concurrent requests start at different tasks. That case still sends 2.3 times the content.
Workers of 0.2.0 keep the fault.

## Replacing connections

A failover needs no handshake while one connection is left. I first replaced a lost one after 3 to 24 s, or 1 to 8 s for the last standby. For two lost connections these added up, so
a few workers still had only two gateways 24 s after a double fault. The next double fault hit just those two, which is the likely cause of the sixth row above. Now all are replaced within about 12 s
of the loss. In a model of 1,000 workers that lose two of five servers, handshakes begin after 1 s and stay below 167 a second. A returning server gets fewer than 34 a second.

That window protects the servers only from a large fleet. Gateways now report the number of workers, and below 1,000 the window shrinks in proportion, down to 1 s.
So the simulator's 20 workers no longer show what a large fleet risks for 12 s.

A worker whose gateways have all failed still needs 2 to 5 s. It cannot tell that from an election, during which handshakes would do harm.

## What a review found

Each fault comes from state that one connection keeps while another changes the worker.

| Fault | Fix |
|---|---|
| A standby with a damaged slot list omitted tasks, and its copy came first. The worker stopped them. The other connections sent only deltas, so 6 of 18 tasks stayed recorded as healthy | A task that a repair restores is sent at once. After any connection has closed, the worker asks for a full assignment |
| A request for launches from a history that had ended was held for ever, and blocked its connection's later requests | The worker forgets such requests, and ignores their answers |
| A standby held reports of an ended history, and forwarded them in the next | It drops them when the worker leaves |
| The worker had a newer file than its primary had sent. If the file changed back, the primary saw no change | The worker requests it again after the next grant |
| Reports were acknowledged although the leader had refused their batch as late | They are not acknowledged |

Reporting the end of each omitted task would be simpler than the first fix, but nothing acknowledges such a report, and it misses an omitted launch. It was not built.
A damaged server still reaches every worker that is connected to it: three fifths of the fleet with five voters, instead of one fifth.

## Cost

Five servers hold 24,000 connections instead of 16,000. The wave's CPU is in the table. A standby connection carries nothing while its worker has no orders, except one status every 20 to 60 s.
[Runs with `--no-standby`](one-machine-runs.md#a-second-series) have the cost of both standby connections in the wave and when idle.

In `large-fleet` each of ten servers holds 15,000 connections, and 16,700 after the kill. A server now refuses workers before they take the files that its log needs.
Each thread of a simulated fleet connects from its own loopback address, because connecting slows down beyond 14,000 connections between two addresses.
