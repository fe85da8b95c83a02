# Deferred leases

They replace the [start lease](start-deadline.md), which was off by default because it stopped healthy tasks (N1080).

## Problem

A task that is placed on a worker that has just been lost waits for a whole lease, because nothing proves that it has not started ([N704](bug-N704-silent-worker-gets-tasks.md)).
We wanted one mode that refills such a slot within seconds and never stops a healthy task.

## No design closes the window

The servers may refill a slot until some moment, and the worker may start the task from some moment. A message that can be lost lies between the two.
If the worker's moment comes first, it must stop the task when that message is late: that is the start lease, and a worker cannot tell a slow cluster from a cut link.
If the servers' moment comes first, a loss in between leaves a task that has not started and cannot be replaced (N1060). So a design that stops nothing can only shorten that window, from the 0.5 s that probes take
to about one commit. For its user, such a task is like one that started a few milliseconds before the loss: it runs again after its lease.

## Options

| Option | Verdict |
|---|---|
| The start lease, counted from the launch | 3 s of headroom instead of 1 s. It still stops tasks after a longer stall. Not built |
| Freeze an unconfirmed task instead of killing it | A frozen service is down too, and keeps its connections and locks. Not built |
| Gateways testify that they have not sent the launch | The lost site's gateways cannot testify. Not built |
| The planner pings its workers first | A server has connections to only three fifths of them, and the leader places tasks without a planner too. Not built |
| Every start waits until a report of its acceptance has committed | A slot write for each start on every server. Behind a faulty primary it needs the report on three connections, which [triples the reports](redundant-paths.md#reports-and-requests) |
| Every start waits for the grant of a renewal that follows its placement | The same proof for a few bytes, and one renewal serves all of a worker's launches. Built as a variant, *always* below |
| The same, but only on a worker that has not renewed in the leader's term | Built first (c781582f). It puts a commit into the backlog of every failover |
| **And only if the new leader has not just heard the worker's datacenter** | Chosen |

## Design

A task's lease normally runs from its worker's last renewal, which precedes the task. A *deferred* lease begins with the first renewal after the placement.

1. The leader stores the placement's sequence in `Task.lease_after_sequence`, if the worker has the capability `promises` and has not renewed in this term, and if no renewal from its datacenter reached the leader's own gateway in the 80 ms before the term.
   A large datacenter that is healthy always passes that test. A small one often fails it, and then pays one commit.
2. A grant names the sequence of the worker's last renewal. The agent starts the task only under a grant with a higher one, and asks for that with an urgent renewal, of which one is in flight at a time.
3. Until such a renewal has applied, apply accepts the task's loss without attestations or clearances. The lease scan records it once the worker is unresponsive or not ready.
4. A task of an earlier epoch is exempt, because the lost entries may have had that renewal.

There is no clock, no new message and nothing in the supervisor. The last grant's assignment removes a refilled task, as it does a lost one.
Gateways forward the renewals that they held during the election, which say nothing about the present. So a renewal counts for rule 1 only once no batch from before the term follows it.
No lease is deferred for a task that could not move: beside a predecessor that has a lease, in a system job, or with a slot volume. Nor for `at_most_once`, where the loss would use up the attempt.

## The model

`LeaseModel` has four rules for this in place of nine, and each has a counterexample without it. These larger searches ran once:

| Bounds | States | Result |
|---|---|---|
| `deferred=true leases=2/3 drift=1 renewals=2 fastClocks=1` | 1,045,101 | Safe |
| `deferred=true leases=2/3 drift=1 renewals=2 transition=RECOVERY` | 11,632,414 | Safe |
| `promise=2 deferred=true drift=1 transition=UPGRADE fastClocks=1` | 4,581,373 | Safe |
| `promise=2 deferred=true leases=2 maxLease=3 transition=CHANGE nextVoters=1110` | 10,721,253 | Safe |
| `promise=2 deferred=true drift=1 transition=RECOVERY nextVoters=11 fastClocks=100` | 12,707,281 | Safe |
| `promise=2 deferred=true voters=11111 fastClocks=11 drift=1` | 29,604,802 | Safe |

## What the simulator found

- **A lost slot returned to its worker.** An empty slot first tries the worker that it last had, and an unresponsive worker is still `ready`. Such a slot now asks the planner.
- A plan can precede the mark of its worker. Such a task gets a deferred lease too, and the next scan visits the worker again. A slot that fits nowhere else is refilled once, and then waits on that worker.

## Results

`SiteLossTest` used to allow 5 s for the changes of the first second, and now 2 s. `site-loss` on real processes, in ms:

| Run | Earlier changes, max | Later changes, max | Lost tasks run again | Healthy tasks stopped |
|---|---|---|---|---|
| Scale 0.1, three runs on a loaded machine | 1,281; 1,348; 854 | 1,402; 1,189; 1,051 | 22,590; 22,484; 22,095 | 0 |
| Full size, servers without their ahead-of-time cache | 2,849 | 2,306 | 29,580 | 0 |
| **Full size, with the cache** | 26,540 (p99 729) | 902 | 27,961 | 0 |

The last run misses two targets. Its slowest earlier change waited for a lease, as one in the remaining window would; it was not traced. Replacing 82,000 tasks took 3 s too long.

*Always* against the chosen rule, in one full-size run each of the mixed wave with two kills: a p50 of 21 ms against 10, a p99 of 178 against 141, a maximum of 384 against 420, and 2.21 CPU-seconds for 1,000 placements against 2.14.
It would also cover a site without the leader, but doubles the median of every day. It differs from the chosen rule only by the first condition of `DeferredLeases.chooseSequence`.

With the leader killed twice in each full-size run, also without the cache, the slowest start took 948, 1,020 and 1,074 ms with the first rule, and 717 ms in one run without any deferral. That led to the test of the datacenter.

### N1002: later changes take over a second

At full size without the cache, eight of the ten slowest were submitted 0.1 s into the "later" period, behind the new leader's [backlog](killed-leader.md#with-mixed-jobs). The other two, and all of them at scale 0.1, fell into the replacement of the lost tasks.

**A wrong guess.** A job whose stops are deferred behind changes of workers returns as bulk work, after all replacements of a higher priority. Rebuilding a small job's table instead changed nothing in the simulator, and little on real processes (1,189 ms).
A log of every step that waited for over 100 ms then showed none during the replacements, and no deferral. So at that scale the wait is behind the leader: in the gateways, or in the one thread that simulates all workers.
Plans that replace lost tasks do not count toward `BulkWindow`, so nothing paces them. Counting them was not tried, because at full size the replacements are too slow already.

## What remains

- A site that is lost without the leader, or that is only a part of a datacenter: tasks that are placed in the next 0.5 s wait for their lease. Deferring after a follower's silence would shorten that to 160 ms, but not close it, and costs every follower fault a commit. Not built.
- Changes that were in flight at the loss, and a task whose worker's last renewal commits just after its placement.
  With `SiteLossTest`'s fleet and 2,000 changes a second, 3 of 9,600 changes in four seeds waited 20 to 21.5 s. All were submitted in the last 2 ms before the loss, and placed on the lost site with an ordinary lease.
  So a maximum of about one lease is to be expected in many runs at that rate. It is the probable cause of the 26.5 s above, whose records were not kept.
