# The independent check

## Problem

The simulator and `tiller-bench` were written together with the product, and share its client, its
simulated workers and its assumptions. This check was written without that code, from the README and
`docs/`, and looks only at what a user can see. Its driver and checker are about 500 lines of Python,
kept outside the repository so that they stay independent of it.

## Method

Five shipped servers and four shipped `exec` workers run with TLS. 17 client threads send plain HTTP/1.1
to random servers and record every attempt. They retry under one key, abandon 3% of their attempts after
4 ms, and repeat 15% of their finished writes. Each task appends the time to its own file every 50 ms;
half of the services do so from a daemonized child that ignores SIGTERM. Leases are 5 and 10 s.

On one machine, each process has its own network namespace behind a router that drops packets. Faults of
up to three servers overlap with those of one worker:

| Target | Faults |
|---|---|
| One or two servers | SIGKILL, SIGTERM, SIGSTOP; a cut in one or both directions, or from the servers or workers only; an empty, old or bit-flipped disk; a lost high-water mark; a transfer of leadership |
| One server | It is removed from the membership, emptied, and added again |
| A bare majority | Two servers miss writes; one of the other three then loses its disk while the other two are cut off |
| Three or five servers | SIGSTOP for 4 or 13 s; SIGKILL with and without the loss of every mark |
| A worker | A cut in one or both directions; SIGKILL or SIGSTOP of the agent or of the supervisor, for 2 to 14 s |

| Promise | Source | Check |
|---|---|---|
| An acknowledged write survives | P1 | Eight jobs with skewed traffic are registers. Versions follow real time, and each has one value, to the final read on every server |
| A write applies once | API | Every repeat returns the first result, and the versions have no gap |
| `refused` means no effect | API | No read shows such a value |
| `expected_version` is a compare-and-set | API | A success has the next version, and a 409 has a competing write |
| Reads are linearizable | P2 | For jobs, for lists under creations and purges, and for the creation and revocation of tokens |
| A slot has one live copy | P3 | No task starts before the last sign of life of an earlier one, also across updates, scaling and purges |
| A task starts once, and tokens increase | Workers | From the tasks' own records |
| A cut-off or unsupervised task stops by its deadline | P3 | No sign of life later than the fault's start plus the lease |
| A repeated delete or an invalid item fails no other item | P4, F2 | The result of each item of a batch |
| No quorum, no answer | P5 | Nothing succeeds that began and ended in an outage, or on a cut-off server |
| No fault of a minority stops a healthy task | P5, F3 | A service's task ends only within a lease of an outage or of a fault of its own worker |
| Replicas do not diverge | P5 | Equal fingerprints, and no row in `cluster repairs` |
| A lagging server delays no job | F1 | With a quorum, each batch job starts within 10 s of its acknowledgement |
| A batch slot runs, and not again once complete | Job file | From the tasks' own records |
| A scheduled time launches once | Job file | A job with a schedule of every minute; with a quorum, within 10 s |
| The cluster recovers by itself | Operations | Every server and worker returns, and the running tasks are exactly the live processes |

The shipped server cannot be made to commit a bad record or to lie, so only the simulator and
`tiller-bench` cover those parts of P4, F2 and F3. Nor does this check cover overload or restores.
Schedules and changes of membership were added after `d886055`.

## The checker can fail

Each of 21 edits of one fact in a clean record raised the expected violation, most recently in a record of `f2f84ef`.
So did two broken builds:

| Removed from the product | Violations |
|---|---|
| The read barrier, idempotency, and half of the wait before a loss | 1,101: stale reads, lists and tokens, answers without a quorum, writes that applied twice, and 18 overlapping tasks |
| Recovery | 406: 50 acknowledged writes lost, and servers that did not return |

## Runs

| Commit | Machines | Faults | Requests | Acknowledged writes | Real tasks | Violations |
|---|---|---|---|---|---|---|
| `da1511c`, with an earlier driver | 1 | 67 | 20,266 | | 369 | 0 |
| `e1b8ca1` | 1 | 52 | 52,791 | 15,408 | 859 | 1: finding 2 |
| `c200c2a` | 1 | 63 | 61,020 | 16,498 | 1,044 | 0 |
| `1565b0d` | 1 | 31 | 37,662 | 15,971 | 628 | 0 |
| `cf18ffa` | 1 | 82 | 60,302 | 15,347 | 1,127 | 1: finding 10 |
| `87691be` | 1 | 89 | 75,334 | 22,297 | 1,204 | 0 |
| `006a424` | 1 | 78 | 67,458 | 16,000 | 1,147 | 0 |
| `006a424` | 10 | 21 | 80,906 | 27,809 | 1,393 | 0 |
| `d886055` | 1 | 70 | 63,575 | 18,514 | 1,063 | 0 |
| `f48c93c` | 1 | 94 | 97,747 | 30,339 | 1,551 | 0 |
| `2a1a9e1` | 1 | 92 | 80,639 | 22,615 | 1,332 | 0 |
| `63e75b7` | 1 | 96 | 91,974 | 27,504 | 1,386 | 0 |
| `63e75b7` | 10 | 16 | 82,286 | 31,284 | 1,234 | 0 |
| `f2f84ef` | 1 | 102 | 117,324 | 36,429 | 1,580 | 0 |
| `f2f84ef` | 1 | 113 | 111,766 | 32,579 | 1,580 | 0 |
| `f2f84ef` | 10 | 18 | 88,709 | 33,132 | 1,378 | 0 |
| `55ea792` | 1 | 110 | 114,268 | 33,976 | 1,581 | 0 |
| `55ea792` | 10 | 18 | 94,334 | 36,132 | 1,429 | 0 |

The ten machines were virtual: five servers, four workers and the clients, with 50 ms allowed for their clocks.
All five servers lost power three times under load, which dropped their unsynced writes. Once the high-water
marks were kept, and no server found its disk behind its mark. Single servers and a worker lost power too, and one
server each came back empty and rolled back. The other faults were partitions, pauses and, at `006a424`, 1 s of jitter with 6% loss
for 15 s on each server in turn. The jitter hit the leader three times, and no lease of 5 or 10 s lapsed under it.
The runs at `f2f84ef` and `55ea792` drew the order and targets of their faults from new seeds, and had two such periods of jitter each.
All five servers answered again 8 to 11 s after their restart at `006a424`, 6.6 to 7.5 s at `63e75b7`, 7.7 to 9.0 s at `f2f84ef`
and 7.6 to 7.8 s at `55ea792`, on two cores each and without a trained cache.

The machines had neither systemd nor cgroup version 2, so these runs test neither. At `f2f84ef` the units passed
`systemd-analyze verify`, and their `ExecStart` commands ran from the archive on six machines.

Simulator seeds 0 to 99,999 passed at `006a424`, had one failure at `f48c93c` (finding 14), and passed at `63e75b7`,
as did 100,000 to 199,999. At `f2f84ef`, 660,000 new seeds had two failures: finding 15 and an error of the job model.
Both seeds also fail at `63e75b7`. At `55ea792` they pass, as do 145,000 new ones, and `bin/check-safeguards` caught each of its 13 removals.
A seed's history changes with the code, so each such run is a new sample, and a fault that rare can escape one.
`tiller-bench` found a livelock of a wiped follower (`00ad5e7`) that no run of this check did.

## Findings

| # | Found by | Fault | Fix |
|---|---|---|---|
| 1 | Reading SOFAJRaft | A candidate releases its lock between entering a term and storing it, and could answer in that term | `64eb025`: such answers are refused |
| 2 | The run | A cut-off gateway kept the renewal of a closed connection. It later sent that as a registration, and `cluster repairs` reported a clone that never existed | The renewal is dropped with its connection |
| 3 | Reading the kernel's CPU controller | A task ends when its PID 1 acts on SIGKILL. That process shared the task's CPU quota, and before Linux 6.18 a throttled process cannot act while its siblings use up each period | PID 1 leaves the CPU cgroup. The delay was **not reproduced**: on Linux 7.3, 32 spinning processes with a quota of 1 ms were gone in 20 ms |
| 4 | Reading chrony's manual | It slews the monotonic clock by up to 8.3% by default, and leases assume 2% | Documented: `maxslewrate 5000` |
| 5 | Reviewing `fc8c434` | A server that was far behind fetched the state of a peer whose "majority" included old comparisons with the fetching server. With three servers it copied a diverged follower, and the healthy leader then reloaded the damage | `c200c2a`: a source sends only a state that a majority has confirmed since the request |
| 6 | The same | A snapshot could hold a fetched state that was ahead of its log index. After `cluster recover` that server would skip new entries | No snapshot until the log has caught up |
| 7 | Seed 1032, after the fix of 5 | A follower renewed its 3 s rejection of a stalled leader every second. No election was possible, and the leader was stalled only for lack of that follower | It renews every 4 s |
| 8 | Seeds 39602 and 42126 | A completed batch slot ran again. A completion was compared with the revision of the slot's newest task, so a late one from an earlier run overwrote it, and one behind a reverted change was dropped | It is compared with the job's current revision |
| 9 | Comparing decisions with the log's limit of 4 MiB | The loss of a worker with 24,000 tasks, or a batch of status changes of 500 workers with 30 KB of attributes each, made a larger entry. The log throws on that, which ends the leader, and the next leader decides the same | At most 2,000 losses per transaction; a batch's weight counts attributes and splits one worker's reports. The model log now has the limit too |
| 10 | The run | A starting agent exited, because the supervisor was killed between its connection and its answer. systemd would have restarted it | It attaches a second time |
| 11 | Listing every commit of the controller | Finding 9 was not fixed for its whole kind. 16 workers with 2,000 tasks each, lost in one step, made an entry of 6.4 MB. The two repairs of 50,000 damaged slots made 4.7 and 5.6 MB, and a preemption of 24,000 tasks on one worker 4.4 MB | `3e5d606`: a lease scan stops at a full entry, and a repair at 2 MiB. Any other decision above 3,500 KiB is rolled back, and its job is quarantined |
| 12 | Reading SOFAJRaft | A replicator derives each delay from two reads of the wall clock. A step back between them suspends that follower's heartbeats for the length of the step | Its delays are capped at the heartbeat interval |
| 13 | Reading Netty | It resolves a peer's name on the handshake thread, so one name without an answer delays every new connection | `b95ea8d`: each name is resolved on its own thread |
| 14 | Seed 78770 | **A write was acknowledged and never applied.** A rejection changed the chain head, so all servers skipped the leader's next entry. A follower that had missed exactly the rejected record applied that entry, reached the predicted digest, and answered its client | `2a1a9e1`: a rejection changes nothing, so missing it is harmless |
| 15 | Seed 452074 | **A snapshot spread one server's missed entry to a majority.** The state was confirmed at the last index that the server had applied, and stored as the snapshot of the next one | `0b6f009`: it is confirmed at the snapshot's log index or later. See [the simulator](simulator.md#a-snapshot-that-lacked-its-last-entry) |

Findings 2, 3 and 5 to 15 each have a test that fails without the fix. No random seed could have found 5:
a run is too short to lag by 6,000 entries. Odd seeds now fetch at a lag of 20.

Finding 14 had two other fixes. A follower could wait until a second server has applied each entry, which adds a
hop to every write. Or the log could report its internal entries, so that a gap in the indexes shows; that covers
only a skip inside the log. The chosen one removes code. A foreign bad record now breaks no chain, so the simulator
also corrupts the leader's own proposals.

The run at `cf18ffa` also showed an error of this checker: it blamed two tasks on a paused supervisor, although
the kill timer had ended that one and its successor had started them. It now blames only the tasks from before the pause.

Seed 64391 was an error of the progress check. A schedule with `overlap: allow` needed 48 s of the only
worker in every minute, so the cluster was never idle, and the check blamed a child that was 35 s old. When
the time is up, it now ignores the children that have not had their own 120 s.

In seed 35938 a lease of 10 s lapsed under a healthy quorum: a server whose links had 1 s of jitter won
three elections in a row. The model's election took no time, where the real one needs three round trips
within at most 2 s. The model now draws those delays. That favors the product, so the same fault was added to
the run on separate machines.

Read without a finding: SOFAJRaft's elections, commit counting, log manager and snapshot installation
against the adapters; the order of `fdatasync`, rename and directory sync; Netty's buffer ownership and
change of event loop; the kill timer, the parent-death signal and the end of a PID namespace. Also the cgroup files of both
versions, the mapped high-water mark, the directory lock, the systemd units, and every use of the wall clock.

## The check of version 0.2.0

Consensus, membership, recovery, the reconciler and the worker protocol were rewritten, so the check was written again,
with a new client, fault driver and checker. Real servers and three real workers run with TLS, each in its own network
namespace, on one shared machine with a load average of 30 to 230 on 32 cores. It therefore judges no latency.

| Part | Content |
|---|---|
| Clients | Puts, compare-and-set, scales, stops, repeated keys, chains of five `Tiller-After` writes in random order, creations and purges, lists, and reads on every server, also on removed ones. Two clients add and remove non-voters that never start |
| Tasks | Each records its slot, its token and its last time alive every 25 ms. Services have leases of 5 to 40 s, rollouts and extra slots |
| Server faults, one to three at a time, or one on all | SIGKILL, SIGTERM, SIGSTOP, a lost mark; cuts in one or both directions, packet loss; an empty, old, bit-flipped or replaced directory; transfers |
| During those faults | Running voters and non-voters are added and removed, with reused ids, between one and six voters. A worker is cut off, paused, killed or drained, or its supervisor is paused or killed |
| At the start or end of a run | The upgrade from `0d94a6b` under load, workers of that commit, `recover --survivors`, `recover --trust-disk`, a restore |

The checks are those [above](#method) of registers, lists, tasks, isolated servers, fingerprints and recovery, and also the
order of chains and the list of members. Each of 17 edits of a clean record raised the expected violation.

| Commit | Runs | Faults | Changes of running members | Requests | Acknowledged writes | Tasks | Violations |
|---|---|---|---|---|---|---|---|
| `eed92eb` | 3 | 163 | 35 | 73,946 | 16,685 | 1,199 | Finding 16 |
| `c28cd19` | 4 | 407 | 88 | 196,505 | 51,785 | 2,563 | Finding 18 |
| `479019b` | 4 | 292 | 36 | 260,845 | 53,727 | 2,254 | 0 |
| `7a34b0c` | 4 | 334 | 89 | 162,868 | 44,056 | 1,999 | 0 |
| `5eb8a03` | 4 | 325 | 85 | 199,332 | 54,850 | 2,010 | 0 |

Two reports came from the driver: it waited 60 s for a restore's documented hold of five minutes, and a paused server got
SIGHUP when the driver's parent shell exited. One further run was abandoned: of three voters, one had lost its directory and one
had rebooted, which needs `--trust-disk`. The driver now follows that advice.

Nine directed schedules, which had all failed at `0d94a6b`, pass with the real CLI at `eed92eb` and `7a34b0c`: a job submitted again after a forced
recovery; an id added again beside its removed process; an image with its bootstrap token; an old image of a cluster of one;
concurrent membership changes (0 of 4,097 undone); a voter with an old membership; a wiped server whose peers were all
replaced; two reboots and then the leader's crash; and a leader without inbound connections. The eighth relies on timing, and does not
prove that the rebooted servers held an uncommitted floor.

| # | Fault | Fix |
|---|---|---|
| 16 | **A slot ran twice.** `init-server` wrote a `max_lease` of 5 minutes whatever the cluster used. As the survivor of a cluster with leases of an hour, that server ended its hold after 300 s. A random run showed the reverse: a hold that outlasted the cluster's 20 s | `b1217ce`: added and restored servers get the cluster's value |
| 17 | **Slots ran twice without end**, after a mistaken `recover --survivors` on one of five servers. A worker that was cut off from the other four for 10 s moved to the fork, and never returned | `c85fe65`: a survivor starts no epoch while it hears the former leader. A cut of 6 s still started it, so with `ffd6212` it exits. A cut that covers its start remains a limit |
| 18 | A write that is acknowledged before the upgrade and repeated after it gets 400, not its first result. It applies once | None; the changelog states it |

The three schedules of findings 16 and 17 failed before their fixes, and pass at `7a34b0c`.

Not covered: separate machines, power losses, full disks, overload, the delays of F1, damaged records and false reports
(P4, F2, F3), tokens, schedules, secrets, namespaces, containers and cgroups.

**Changed fault tests.** Five checks had become looser since `0d94a6b`, and were tightened again: the benchmark excused every task
of a scale-down while any slot was empty; the simulator skipped a check of P3 when job names differed; the recovery model had lost two bounds;
`MembershipTest` ignored the reason of a refusal; and `RaftFrameFuzzTest` sent at most 3 bytes. These differences remain:

- The model's optional large searches are gone from its test, and no test covers a listener that throws during apply.
- `JobModel` compares specs through the product's own `PackedSpec.pack`.
- `ProgressChecker` accepts an extra slot that the job needs, an outdated task whose budget is spent, and a schedule or dependent job that waits for an earlier child. The documents allow each.
- The 0.4 s added in `LeaderChangeTest` equals the shortest election of the former model of the log.

## The check of version 0.3.0

The client, fault driver and checker were written a third time. Five real servers and three real workers run with TLS, each in its own network namespace.
They share four cores of a machine with a load average of 60 to 90 on 32 cores, and the servers use only the first compiler tier. The check judges no latency.
22 client threads use two namespaces, with equal job names and a token each. A third namespace is deleted and created again every few seconds.

| Target | Faults |
|---|---|
| One or two servers, mostly with the leader | SIGKILL, SIGTERM, SIGSTOP, a lost mark; cuts in one or both directions, 20% loss; an empty, old or bit-flipped directory; a transfer |
| Three or five servers | SIGKILL, SIGSTOP or cuts; SIGKILL of all five with the loss of every mark |
| A bare majority | Two servers miss 4 s of writes. They then reach only a third, whose disk is empty or old |
| At the same time, a worker | Cuts; a drain; SIGKILL or SIGSTOP of the agent or the supervisor |

| Promise | Check |
|---|---|
| P1 | Ten jobs with skewed traffic are registers. A version has one value, versions follow real time, and every server ends with the last. Repeats return the first result. A refused write never appears, and one that ended with 504 overtakes no later write |
| Ordered writes | Chains of five `Tiller-After` writes go to random servers in random order. Each success has a higher version than its predecessor |
| P2 | Reads, compare-and-set and lists are linearizable |
| P3 | No two tasks of a slot overlap, also across rollouts, extra slots, purges and changes between `service` and `system`. Ids increase, and no task starts twice. A cut-off task is gone within its lease and 0.2 s |
| P4, F2 | Only this part: an invalid item, an absent job or a repeated delete fails no other item of its batch. `cluster repairs` stays empty |
| P5, F3 | Nothing succeeds without a quorum, or on a cut-off server. An unchanged service loses a task only in an outage or a fault of its worker. Fingerprints are equal |
| F1 | Only progress: every batch job completes, and all servers and workers return within 150 s. The running tasks are exactly the live processes |
| Namespaces | A token gets 403 in another namespace, and 401 once its own is deleted. The successor of a namespace sees none of its tasks or events |

| Commit | Faults | Outages | Requests | Acknowledged writes | Ordered successes | Tasks | Tasks with an expired lease | Violations |
|---|---|---|---|---|---|---|---|---|
| `ab21b50c` | 122 | 11 | 162,632 | 44,339 | 12,360 | 1,118 | 159 | 0 |
| `8c101d7c` | 105 | 8 | 171,220 | 40,860 | 11,810 | 1,148 | 102 | 0 |
| `bde30c39` | 107 | 7 | 169,982 | 46,244 | 13,473 | 1,172 | 97 | 0 |
| `5ef1630d` | 88 | 6 | 151,194 | 43,036 | 12,279 | 1,057 | 53 | 0 |

Each of 25 edits of the first record raised the expected violation. A trial run before these showed two errors of the client: it misread the list of events, and did not expect
400 for scaling a system job. Tasks record their time every 50 ms, so a shorter overlap can escape. Only four writes were seen to apply after a 504.

Not covered: separate machines, power losses, full disks, overload, the delays of F1, damaged records and false reports, changes of the membership, forced recovery, restores,
the upgrade from 0.2.0, the Java client, preemption, schedules, secrets, volumes, containers and cgroups.

| # | Found by | Fault | Fix |
|---|---|---|---|
| 19 | Reviewing `7904df19` | A new namespace still saw the deletion of its predecessor's job. The test for that compared a run id with a sequence, but a run id also includes the last task id, so it held only in a cluster with few tasks | `ab21b50c`. A job that is created in the same entry as the new namespace still counts as its own |
| 20 | Reviewing `55adf945` | A worker stayed [reserved for a job that could no longer use it](simulator.md) | `aa55aaba` |

Version 0.4.0 has [a file of its own](independent-check-0.4.0.md).

## The review of `0b6f009`

A model that did not write the commit read it, and ran its two directed tests with the checks that they guard removed.

| Question | Result |
|---|---|
| Is it the fix that makes seed 452074 pass? | Yes. With only the gate's index reverted, the seed fails as before, and so does the new directed test |
| Do fetches and reloads have the same gap? | No, by reading. Their receiver resumes after the state's own applied index, which is the index that the source confirms. Replacing a state abandons its held capture and its transfers |
| Is a snapshot released on an idle cluster, or behind an internal entry? | Yes, because each server's read barrier adds an entry every 250 ms. On idle simulated clusters of 2, 3 and 5 servers, all 600 captures at 0 to 2 indexes past the commit index were released, within 350 ms of the 3 s allowed. No test in the repository checks this |
| With a single voter, or on a non-voter? | Yes. As real processes, a single voter stored snapshots under writes, and its non-voter stored one after the writes had ended. Neither abandoned one. A single voter is its own majority, so the gate does not protect it |
| Under faults? | In the run on ten machines two captures were abandoned, each on a server that was cut off. All five servers stored a snapshot after the last fault |
| Is `LaggingServerTest` as strict? | Yes. Its assertions are unchanged, and it still fails without the check for a state that is ahead of the local log |
| Is `JobModel` as strict? | It accepts one more history, which is legal: one entry finishes a job and then collects it. It rejects one more: an entry restarts a finished job and then collects it. As before, it does not check how long a finished job was kept |
| Is `StateDamage` as strict? | Yes. It omits a bad record only if the leadership has ended, where it used to crash the benchmark's server. The scenario's check already accepted a changed term |

## The review of the design

| Question | Method | Result |
|---|---|---|
| Do modules and packages depend one way? | The graph of imports | No cycle. The replica took two utilities from the gateway's package; they now have their own |
| Does logic exist twice? | A search for repeated runs of four lines | Only option declarations, methods that SOFAJRaft requires, test setup and single loops |
| Is code dead? | Methods, types, constants and Protobuf fields that no product code names | One method that only tests called |
| Do names have a verb and a noun? | A list of all methods with one word | 215 were renamed. Java's own conventions stay: `start`, `close`, `get`, factories, builders and accessors |

## Why `RecoveryTest` was flaky

It passed 208 cases on two busy cores. With three JVMs on one busy core it failed in three ways, none a
fault of the product:

| Failure | Cause | Change |
|---|---|---|
| The server with a torn log won an election | The test cut only the first segment. An earlier election had sealed that one at one entry, so nothing was lost | It cuts every segment |
| "No leader" did not hold for 1.5 s within 3 s | The polling thread was starved; the log shows no leader | 300 samples without a deadline. One sample with a leader now fails it |
| No first election within 30 s | A cold JVM on a small fraction of a core | None |

The changed test then passed 320 cases on two busy cores. A later run hung in `changeMembers`: the new voter had
caught up before SOFAJRaft began to wait for that, and it looks again only when a further entry is acknowledged.
A server appends a read barrier every 250 ms, but the test's log was idle. The tests now propose during a change.
