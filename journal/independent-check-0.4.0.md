# The independent check of version 0.4.0

A model that wrote none of the changes to elections, timeouts, revocation, storage, exclusion and old programs' support read them against P1 to P5,
and ran the harnesses of the [earlier checks](independent-check.md). The machine had a load average of 40 to 130 on 32 cores, so the check judges no latency.
It found one regression, [N920](bug-N920-stall-timeout-after-a-pause.md), and no wrong answer.

## Real processes

| Run | Code | Checked | Result |
|---|---|---|---|
| 15 directed schedules: revocation, late writes, power losses, full, lost and corrupt disks, slow servers, partitions, long leases | `65da8a80` | 72,989 operations, 18,427 acknowledged writes, 517 faults, 769 task processes | No violation |
| 240 s of overlapping random faults, on five servers | `65da8a80` | 34,410 requests, 9,439 acknowledged writes, 78 faults, 834 task processes | 1 report, explained below |
| The same | With N920's fix | 37,771 requests, 10,656 acknowledged writes, 80 faults, 952 task processes | 57 reports with one cause, explained below |
| The same for 200 s, with the extended checker | `2ddc4d7a` | 35,076 requests, 10,327 acknowledged writes, 68 faults, 746 task processes | No violation |
| 40 s without faults, with the extended checker | With N920's fix | 10,854 requests, 2,992 acknowledged writes | 1 report, explained below |
| The scripts of N700, N701 and N702 | `65da8a80` | One run each | They hold |
| Syncs of 1.5 s, and the leader is killed | With N920's fix | One run | One term, 15.2 s without a write, no task stopped |
| Syncs of 300 ms, and all servers are killed as a revocation is acknowledged. Two restart | With N920's fix | 4 rounds, 32 requests with the revoked token | All refused; a valid token was accepted |
| `bin/check-upgrade` from 0.3.0, at scale 0.05 | `65da8a80` | 6,000 changes, 23,343 placements | No write lost, no task stopped |

**The reports were gaps in the checker's model.** The first two behaviours are deliberate, and in the code of 0.3.0 too.

- A restart of a job whose canaries await promotion gets 409. Reads before and after the request showed that status.
- A scaling to the present count writes a version if an automatic revert would change that count. The model expected `unchanged`, and was then wrong about that job's versions.
- A rollout updated a system task on a draining worker, as the [manual](../docs/job-file.md) describes.

The extended checker accepts the first two. It reports nothing in the two records of 240 s, and still detects all 28 doctored histories.

## The scripts of earlier bugs

After the move of packages, a second model that wrote none of the changes ran the 196 real-process scripts of earlier bugs on `e3f1cfa7`, once each.
It ran 6 to 12 at a time, at a load average of 20 to 100 on 32 cores. **189 hold, 4 do not, and 3 need programs of 0.1.0. None shows a regression.**
The 189 include N90, N700 to N702 and N710 to N714, the scripts of bugs that were open in 0.3.0.

| Script | Result | Explanation |
|---|---|---|
| K12 | Fails: a change of `env` gets 503 while the registry is down | Deliberate: a tag that cannot be resolved now refuses the change, and the error names `--keep-digests`. Its other three actions succeed. A copy that sends `keep_digests=true` holds |
| S24 | Fails: a rebalance with a surge is blocked, and moves nothing | A known issue. It fails with the same result on 0.3.0 |
| W1 | Does not reach its trigger: 64 tasks do not become healthy with a limit of 256 descriptors | The same on 0.3.0 |
| C4 | Does not reach its trigger: `task exec` times out in its preceding read | The same on 0.3.0 |
| O12, O17 | Not run as written | They need workers of 0.1.0, which are now refused. Both hold with workers of 0.3.0 |
| O8 | Not run as written | It needs a cluster of 0.1.0 above the state budget; 0.3.0 refuses to exceed the budget. It holds in its mode in which this version plays both parts |

Later changes to write admission and the client's enums got a partial second pass on `d8370ae1`. When this was written, 112 of the 189 had run again, and all held:
those of N90 and from N700, and nearly all on clients, histories and scheduling. The scripts on workers, hostile inputs and storage were not among them.

## The simulator

| Experiment | Result |
|---|---|
| Delayed commands of a gateway and a cut-off worker, with syncs of 0.8 to 2 s, so that the age limit of renewals has grown. 60 seeds, 28,800 reads and writes, 322 replaced tasks | No checker reports a violation |
| The leader is killed, on 3 and 5 servers, with syncs of 1, 1.3, 1.6, 2 and 3 s | One term each; 7, 10, 12, 14 and 21 s. The default lease holds up to 2 s, and lapses at 3 s |
| Six faults of the leader, 0.5 to 6 s after a majority was paused, cut off, restarted or had stalled disks | N920, and the two costs below |

| A leader that is | Is replaced in 0.3.0 after | Now, just after a pause of 1 s | Of 2.5 s |
|---|---|---|---|
| Paused or cut off | 0.7 to 0.8 s | 1.4 s | 1.4 s |
| Stuck in its replica thread or its disk | 0.3 to 0.4 s | 2.2 to 2.4 s | 3.3 to 3.4 s |

These remain, because nothing distinguishes such a leader from a further pause. No lease of 5 s lapsed for them, also with 30 workers.
In three trials a leader that dropped only the other gateways' batches stayed for over 24 s, two of them on 0.3.0. No task stopped, and this was not traced.

## By reading

| Question | Answer |
|---|---|
| Can an older barrier break P2? | No. Its readers are fixed before it is sent, and no clock decides its result. A read can only wait longer |
| Can an older renewal break P3? | No. The worker counts from its send time, and the servers from the entry. The replacement of a dead worker's tasks can only be later |
| Can a refused or expired write apply later? | No. Only a worker's batch gets the longer limit, and a write that waits for a barrier keeps its age. `DelayedMessageTest.writeThatTimedOutOnSlowDisksHasNoEffect` is new, and fails if commands get that limit |
| Can a crash undo a revocation? | Not on the server that acknowledged it: the write is queued before the state is published, and the result behind the write |

## Changed tests

| Test | As strict as in 0.3.0? |
|---|---|
| `FeatureLevelTest` | **No, and tightened.** It called the gate directly. It again submits through a follower, and fails if the origin skips the gate |
| `PartitionedTokenTest` | No, by design. It replaces an expected failure with the weaker promise that the manual makes |
| `JobModel` | It accepts any server's restart of a job with `on_change: restart`. Only `MissedTemplateChangeTest` has one, and that counts the runs |
| `SlewedClockTest` | Yes. Without the longer wait, both changed cases report a violation of P3 |
| `DamagedStateTest` | The same assertions. It no longer injects behind an entry in flight, which it did only by chance |
| `RestartTest`, `VolumeApiTest`, `HostVolumeTest`, `ServerConfigTest`, `BackupFormatTest`, `TokenRemovalTest` | Yes. They expect exact values of changed behaviour, and drop only cases whose code is gone |
| `InputBoundsTest`, `AssignmentSenderTest`, `PeerMeshTest`, `RaftFrameFuzzTest`, `ScheduleTest`, `WorkerConnectionLimitTest`, `WebUiOutageTest`, `TestGateway`, `WorkerSocket` | Yes |

Not covered: separate machines, large fleets, the limit of exclusions under load, changes of the membership beyond the random replacement of a server,
and slow disks during an upgrade. The Java client's retries ran only in N700's script and the upgrade, and were not read.

## A test that failed beside these scripts

`StartBurstTest` failed in one run of the suite: task 187 of 400 had no report for 45 s. That looked like a hung start, and the supervisor's code had just changed.
But the test pins its supervisor to the first CPU, and N90's script was filling that CPU with busy loops for the whole 65 s of the test.

Sixteen runs with up to three busy loops on that CPU passed. Those loops shared one scheduling group. With 80 in groups of their own, as the script starts them, the same failure appeared, at task 152:
the supervisor left seven lease extensions unanswered and was ended, which is what P3 requires. The failed run's own logs were gone, so the cause is inferred from the overlap and this reproduction. Nothing was changed.
