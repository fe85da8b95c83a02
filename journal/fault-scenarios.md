# Scenarios for a lost site and for faulty disks

**Problem.** No scenario showed a lost site, or a cluster whose servers run while nothing commits. And `start_ms` leaves out the tasks that were assigned to a faulted worker, which are the ones that a lost site delays.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| How does no entry commit? | Every server's disk writes block. It needs no new hook, and a lease extension that touches the disk fails too | Dropping Raft's messages needs a hook in the peer mesh |
| How does a fault reach all servers? | A counter in shared memory. It holds at once, and for a server that is paused or starts later | A request to each server misses the restarted leader |
| How is a sync slowed? | A wrapper of `Disk` | `DiskHook` runs once for a file and its directory, and many times for one sync of a snapshot |
| Where is the room for a site's tasks? | Workers of 48 cores. Counts and rates stay, and the rest is 85% full after the loss | Fewer tasks make the wave cheaper; more workers need more connections |
| Which starts count after a site's loss? | All, except those that P3 makes wait: a lost task's slot, and updates of its job. Those have their own figure | With them no target below a lease can be met |
| When have writes resumed? | At the first acknowledgement of a change sent after the fault. A second client sends some, because the wave's wait behind its backlog | The first acknowledgement of any change may be for an entry that committed earlier |
| Do faulty disks excuse an expired lease? | No, until `max_lease` is near. The stops are violations | As an outage, they would give `healthy_tasks_stopped: 0` while every task stops |

`chaos` keeps its earlier schedule for each seed, and has the three faults in addition. The traces of nine other scenarios were compared at scale 0.01, and are unchanged.

## First runs

One run each at scale 0.03, before leases had promises, on a 32-core machine with a load average of 35 to 125. So the short latencies say little.

| Scenario | Result |
|---|---|
| `leaderless` | Every task stopped: 8,818 leases expired. No write was acknowledged in the stall, and writes resumed 338 ms after it |
| `site-loss` (9a8beebb) | 2,362 tasks were lost, and ran again after 23.1 s. Earlier changes: max 22.8 s. Later ones: p99 1.5 s, max 21.8 s. 902 tasks were on faulted workers. Jobs with a new name started within 1.7 s |
| `slow-disks` (9a8beebb) | Writes resumed after 7.1 s, and **no task stopped**. Release 0.3.0 was reported to stop every task; this run did not reproduce that, and neither that release nor full size was run |
| `target-wave`, scale 0.02 | 3.6 starts for a change. 237 leases expired while the fleet's only thread was starved |

## What was wrong at first

- **`slow-disks` killed a follower.** The replayer found the leader by a linearizable read, which fails on such disks. `elections: 0` showed it. During a fault of all disks it now asks the processes.
- **`worker_loss_recovery_ms` was infinite.** A rollout's extra task on a lost worker is never replaced. Extra tasks and system tasks no longer count.
- **N990: the checker reported 15 needless extra slots after `leaderless`.** The outdated tasks had stopped two minutes earlier, but the servers could not know that. The 5 s for a report now count only while the worker can reach a quorum.
- **A short `mixed-wave` would understate its rate,** because the snapshots at up to 50 s extended the trace. Those after the wave's end are now left out.

Two runs on a starved machine, with start latencies above 15 s, each had one more `needless_extra_slot`, without an injected fault. Reports that took over 5 s would explain them; that was not confirmed.
