# A check of mapped snapshots and deferred leases

A non-author checked [snapshot rounds](snapshot-rounds.md), [mapped chunks](mapped-content.md) and [deferred leases](deferred-leases.md) on real processes, at b1ec74c9, with the harness of [the earlier check](lease-history-check.md).
It found no lost or wrong content, no overlap, and one bug: [N1360](bug-N1360-exclusion-after-an-outage.md). The load average was 30 to 140 on 32 cores.

## Storage

Three servers ran. Two clients created, updated and deleted about 20 jobs a second, with random files of up to 140 KB and variables of up to 6 KB. After each fault, every server had to return the files and variables of each acknowledged job, about 90.

| Fault | Result |
|---|---|
| SIGKILL within 0.1 s of seeing a snapshot's temporary file: of that server five times, and of all five times | Whole |
| A wiped server; a restart of all after its fetch | Whole |
| A backup, a restore, more writes, and a restart of all | Whole |
| A part of a stopped server is deleted, truncated, zeroed, or has 20 flipped bits | Whole |
| The same on the running leader | 500 for the affected jobs, and never other content. It reloaded within 15 s, or exited after the truncation. No write took over 0.7 s |
| A part is deleted on all three running servers; a restart of all 45 s later | Whole |
| A follower is wiped while the leader's part is damaged | Whole |
| 36 tasks start while all parts of one server are damaged, twice the leader's | Each has the right file and variable, within 1.1 s. A backup from the damaged server fails |
| Parts of two of the three stopped servers are damaged | The cluster waits, and each server names its file, as for any loss on a majority |
| An upgrade from 0.3.0, in which each version fetches a snapshot and one server is downgraded | Whole |

`bin/check-upgrade` passed at scale 0.03. **Not covered:** power loss, since the harness skips syncs, and unreadable pages.

## Deferred leases

Five servers and four workers ran. In each of 42 bursts of 12 jobs, the leader was killed, paused or isolated. At that moment, or 0.3 to 1.5 s later, a worker was cut off in one or both directions, or its agent was paused or restarted.

No slot had two copies, in 4,114 task processes and 742 successions. The servers recorded 28 tasks of the bursts as lost, and every service of a burst ran 5 s after the fault had ended.
No task stopped on another worker, and none with a lease of 20 s. On the faulty worker, 20 tasks with leases of 5 to 8 s stopped in faults of 4.5 to 7.6 s, and one batch task that completed there ran again after its lease.

## The tests and checkers that changed since 393d576c

| Change | Verdict |
|---|---|
| `FairnessChecker`: a job with victims elsewhere may be overtaken | **Too wide.** One victim sufficed, while the scheduler requires victims for all tasks. Narrowed; 500 further seeds pass |
| `FairnessChecker`: room that an earlier gang needs | As strict without gangs. Nothing checks a gang's own order or wake-up time there |
| `LogChecker`: reloads after a corruption | **Too wide.** Any damaged file allowed any number of reloads, which also signal divergence. Now each changed mapped file allows one |
| The other exceptions for gangs, downloads and counted resources, in the simulator and the benchmark | Each needs a job with that feature. `GangChecker`, `GangCheck` and `ProgressChecker` cover gangs, but nothing replaces `StarvationCheck` for them |
| `StateComparison` compares tries by value | **Slightly weaker:** `findLastKey` depends on the nodes' lengths. It now compares that too |
| `LeaderOffloadTest`: a constant delay for a random one | Still fails if `mayWinRace` is always true |
| The deleted tests of the start lease | **Three stated rules that still hold**, and are back in `DeferredLeaseTest`: slow disks need no promises, late grants stop nothing, and, in its new form, no deferred task starts on promises. The last fails without the agent's check |
| `SilentWorkerTest`: starts within 5 s of a loss under an established leader | Passed with the optional start lease, and is now an expected failure (N704). The product lost that option |
| `SiteLossTest`, `GatewayStallTest` | Stricter |
| `IncrementalSnapshotTest` | Its limits follow from the jobs that parts now hold |
| `RandomWorkload` | Some batch jobs of the fixed seeds now have `parallelism`, so those seeds have other histories |
