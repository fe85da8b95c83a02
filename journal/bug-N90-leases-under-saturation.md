# N90: healthy tasks lost their leases on a saturated machine

**Found by** the benchmark: `large-fleet` [stopped 31,681 healthy tasks](one-machine-runs.md), and one run of `wave --with all --scale 0.05` on six busy cores stopped 42. **Partly fixed.**

**Reproduction.** The second command, on six cores of a machine whose load average was 30 to 115. `large-fleet` itself was not run again.
A temporary build logged each step of the renewals of 40 workers.

| Run | Healthy tasks stopped | In the longest gaps between grants |
|---|---|---|
| Unchanged | Over 16,000 violations; the five that were printed were expired leases | Not logged |
| With the log, a wave of 20 s | 0 | The fleet's timers fired up to 5.4 s late, and it read grants up to 8 s after they were sent |
| The same, with the fleet's threads at nice -10 | 832 | The fleet was on time. The servers granted next to nothing for up to 18 s |

So the simulated fleet does starve, as [before](starved-leases.md), but the servers lose leases without that too. Renewals did not wait behind other work on the leader.

**Causes.**

1. **Each new leader was replaced in turn**: seven terms in 12 s. A server's first leadership held its replica thread for 2.4 to 2.8 s, presumably to load and compile code.
   A successor is meant to be tolerated if its predecessor was slow too. But the servers forgot that slowness if the deposed leader recovered before the election ended, and these elections took about 1 s.
2. **A leader's first round trips renewed nothing.** Each gateway's four batches in flight were over 4 s old, so their renewals were late. The next batch counted as old as its oldest
   renewal, usually that of a worker which had moved on, and was late too. Only the third could succeed, and by then the leader was often gone.

**Fixes.**

1. A leader's slowness is remembered until its successor is known. In the simulator, with round trips of 200 ms and a pause of 1 or 1.5 s for each new leader, 11 of 16 runs lost a lease before, and none after.
2. While its batches are stalled, a gateway sends one with recent renewals each second, up to 16 in flight. It drops a renewal that has waited for 2.5 s, and tells its worker.
   With those round trips, all workers had renewed 500 to 830 ms after the first commit before, and within 205 ms after, in 24 runs each.

With both fixes, one further run with the fleet at nice -10 stopped no task. The machine's load differed between the runs, so that proves little.

**Tests.** `StarvedServersTest`, and `GatewayTest.recentRenewalPassesStalledBatchesWithoutAnOldOne`.

## Leaders whose first step takes over 2 s

**Cause.** The third slow leader in a row was tolerated for 8 s, but two other rules still removed it after 2 s. The stall detector counted only the leaders that it had replaced itself.
And a leader that applied nothing for 2 s transferred its leadership, however many had done so before.

**Fix.** Both wait for 8 s from the third leader in a row. The stall detector counts every change of the leader since a read barrier last passed.
A timeout of 4 s was tried first: with a first step of 3.5 s it ended as the leader resumed, and 12 seeds had 160 elections.

| Each new leader's replica thread stops for 3.5 s; leases of 20 s | Before | After |
|---|---|---|
| Simulator, round trips of 200 ms, 12 seeds of 40 tasks | 221 elections, 297 restarted tasks | 48 elections, none restarted |
| Five real servers, the thread stopped with `ptrace`, one run of 40 s | 15 leaders; the task stopped | 4 leaders; it kept running |

**Tests.** `StarvedServersTest.leasesOutlastLeadersWhoseFirstStepTakesSeconds` and `thirdLeaderInARowIsReplacedAfterEightSeconds`.

**Still open.** The first two such leaders cannot be told from a faulty minority, so they are replaced. A lease that is shorter than their elections and the third leader's first step lapses:
in both rows, tasks with a lease of 10 s still stopped. `LeaseLimitsTest.leaseOfTenSecondsOutlastsLeadersWhoseFirstStepTakesSeconds` is expected to fail.
The handshakes of `large-fleet`, which took six cores, were not examined again; [L24](bug-L24-handshakes-under-overload.md) has what is known.

**Cost.** A stalled leader can have 16 small batches from each gateway in place of four. A third leader in a row that is stuck for good stays for 8 s instead of 2 s.

## The default lease

With five servers on one busy core, tasks with the default lease stopped too. [Timeouts that follow the quorum](timeouts-follow-the-quorum.md) fixes that, and replaces the counters described above with one.
The case of a lease of 10 s beside healthy followers stays open.

## The rest

[Promises](lease-promises.md) remove the cause: a lease no longer needs a leader. `PromiseTest.tasksOutlastLeadersWhoseFirstStepTakesSeconds` passes with leases of 10 s and 5 s.
