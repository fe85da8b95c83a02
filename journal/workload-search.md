# Searching for expensive steps

Every known stall of the leader was found by an ordinary workload that no one had tried. Tests that count work cover the
events that someone thought of. `tiller-bench search` draws workloads from a seed instead, and reports the steps that take
the most CPU time. The goal was no step above 5 ms in 1,000 new workloads at full size.

## Making it practical

The real controller, apply and planner run on one thread with a simulated clock. The reference cluster is built once, and
its immutable state is shared by all workloads and threads.

| Attempt | Result |
|---|---|
| Bound a workload by rounds, before the reconciler was rebuilt | Four threads finished one workload in four minutes. They were matching system jobs against all workers. |
| The same on the new reconciler | About 15 s of CPU for each workload, mostly plans, because planners answered every evaluation in one round |
| Bound it by CPU time | Not built: a seed would not repeat its steps |
| Bound each action by an estimate from entry bytes and plans | About 2.5 s for each workload, and deterministic |

Three corrections came from reading its output:

- A new leader's pass over 40,000 jobs used up the first actions' budget, so their bulk work never ran. Seven workloads in
  eight now let that pass finish first.
- The tip restarted from the follower's state after a dropped entry. That state shares no structure with the leader's,
  so every worker looked changed, and the search reported 19 ms that a real leader does not spend.
- On a busy virtual machine even thread CPU time has spikes: 3 ms for a job with nothing to do, and 30 ms on cold code. A
  workload with a step above the limit therefore runs up to three times, and each step counts with its lowest time. Times
  below the limit are single measurements.

Kind and subject rarely explained a step. With `--verbose` the workload runs once more, while another thread samples its
stack during the slow steps. That named the cause of each finding below.

## What it found

| Seeds | Workloads above 5 ms | Worst step, ms |
|---|---|---|
| 101 to 600 | 15 | 29 |
| 1001 to 1400 | 5 | 38 |
| 2001 to 3000, with restarts, quotas, sidecars and revocations added | 24, and 6 that threw | 31 |
| 3001 to 4000, with volumes and static ports added; ended after 994 | 3 | 5.9 |
| 4001 to 5000; ended after 996 | 0 | Below 5 |

| Step, ms | Cause | Fix |
|---|---|---|
| 29 | A slot on an old version was matched against that version's regexp, but charged for the new version's rules | Charge the rules that are matched, and a regexp at 10 µs instead of 3 |
| 6 to 38 | Choosing ports lists every port in use on the worker, for each of 64 tasks in a step | Charging by the worker's tasks still left 28 ms, because the step's size was fixed beforehand. It now follows the estimate, with the ports in use |
| 7 to 9 | Whether a system task may leave a draining worker listed all the worker's tasks, at each change of the worker | Stop at the first task of another type |
| 6 to 11 | One offer of a worker tested thousands of blocked `distinct_hosts` jobs, and each test listed the worker's tasks | Test without building the list; bound the offer |
| 6 to 9 | After workers were removed, each new one searched for a free id from the top | Continue the previous search |
| 6 to 8 | 64 or 128 hash sets that were filled at the same rate were all rehashed by one insertion | Tree sets |
| 5 to 6 | A batch of 1,000 task reports | 250 in a batch, and more batches in flight while they are full |
| 5 to 7 | A batch of 1,000 disconnections, each of which rewrites a worker's record | A change of status weighs six renewals |
| 5 to 6 | The loss of ten workers' tasks in one step | Bound the step by what it writes |
| 5 to 6 | A system job with 1,000 datacenters: a comparison was charged at 6 ns, and each worker is matched twice | Charge 25 ns, twice |
| Threw | Stopping task 0 of an empty slot | It changes nothing |

Seeds 4215, 4389, 4805 and 4864 had not finished after 18 minutes. Their stacks were in the planner: for a job with a
static port it lists the ports of every worker in every evaluation, which the search's estimate does not charge. With the
planner's cache of ports, all four finish (at `b2ba8493`).

Most are one mistake: the work estimates assumed a worker with 30 tasks, or a rule with three values. The rehashing could
not have been found by counting visited records, since it happens inside the JDK.

## Namespaces, secrets, volumes and claims

| Commit | Seeds | Finished | Above 5 ms | Worst step, ms |
|---|---|---|---|---|
| `b2ba8493` | 5001 to 5400, and the four above | 404 of 404 | 3 | 20 |
| The same with the actions of `0e7625fc` | 6001 to 6600 | 600 of 600 | 11 | 12 |
| `0a7b48c6`, before its last rebase | 7001 to 8000 | 1,000 of 1,000 | 3 | 10.4 |

That missed the goal by three workloads, which the next section covers. The seeds that found a cause were not repeated after its fix.

| Step, ms | Cause | Fix |
|---|---|---|
| 6 to 7 | Each of 64 placements matched its worker against up to 64 claims, which the step's size ignored | The estimate includes those matches |
| 12 | Joining workers were matched against claims that had not surveyed them | Skip such a worker |
| 6 | A reported volume that its slot lacks caused a scan of the job's slots | An index of each job's volumes by worker |
| 12 | Deleting a namespace read every secret of the cluster | Secrets are stored by namespace |
| 20 | The changes of 8,000 workers were read in one step, probably after a series of full entries | Read them in every round. The search had also skipped rounds that a real leader takes |

The stack samples had named only the outermost frames since the controller's package was split. They now cover all of `core`.

## Four further seeds

Seeds 7084, 7481 and 7951, and 6393 of the batch before, were repeated before any fix. All times in this section are from a
machine at a load average of up to 80. 7084 stayed below the limit this time, and had taken 5.1 ms before.

| Seed | Step, ms | Cause | Fix |
|---|---|---|---|
| 7084 | 4.1 | Deleting or creating a namespace read each of its purged jobs that still had a record | Indexes of a namespace's visible jobs and of its owners of volumes. The count of volumes stops above the limit of 256 |
| 6393 | 13.4 | Deleting a namespace rewrote every token that named it, in a transaction of 1.1 MB | One record removes the name from all tokens; later steps rewrite 32 each |
| 7481 | 10.1 | The lease check read all tasks of a silent worker. Only its writes were bounded | Pages of fewer than 100 slots, also in the search for tasks of a retired incarnation and in `WorkerWatcher` |
| 7951 | 11.6 | A slot that restarts on its own worker uses none of a plan's 64 workers. So one step started up to a whole window of 2,048 slots with volumes | Once the edit is full, only slots of the offered workers start. The next pass starts the others |

`StepBoundTest` counts calls and branches (`OperationCounter`), or the tasks of a round. Each of these failed before its fix.
A test now allows at most 1.5 times the count at ten times the size.

| Event | Size | Count before the fix |
|---|---|---|
| Delete and create a namespace | 100 and 1,000 purged jobs | 10,873 and 98,393 |
| Delete a namespace | 300 and 3,000 tokens | 5,796 and 48,996 |
| A lease step on a silent worker | 2,000 and 20,000 tasks | 209,503 and 2,003,245 |
| A lease step on a restarted worker | The same | 14,439 and 124,054 |
| The round after a disconnection | The same | 411,125 and 1,288,202 |
| A plan arrives while slots with volumes may restart | 1,500 slots | 1,373 tasks in one round; the test allows 499 |

**Tokens.** Refusing the deletion above some count of tokens would add a limit for users. Rewriting the tokens in several steps
before the deletion would revoke tokens of a namespace whose deletion is then refused. So the deletion writes a `NamespaceRemoval`,
which `ClusterState.findToken` applies to each token that it returns. A token may name a namespace that does not exist yet, and one
entry may hold both a deletion and a new token, so sequences cannot order the two. A counter of deletions does (`token_generation`).
Until the sweep has deleted them, revoked tokens still count towards the limit of 10,000. Below feature level 3 the deletion
still rewrites all tokens in one step, because version 0.2.0 does not know the record.

**Pages.** A cursor is a path in the worker's trie of tasks, so each page reads the current state, and a split leaf loses no task.

**7951 needed two attempts.** Bounding the writes left 5.6 ms. The step still classified up to 2,048 stale slots, and looked up each
one's worker by name, which the estimate did not charge. Skipping those slots and charging the lookup left 3.0 and 4.2 ms in two runs.
Up to 1 ms of that builds the request for the window's slots.

| Commit | Seeds | Finished | Above 5 ms | Worst step, ms |
|---|---|---|---|---|
| `5c6cab8d` | 6393, 7084, 7481, 7951 | 4 of 4 | 0 | Below 5 |
| `5c6cab8d` | 8001 to 9000 | 1,000 of 1,000 | 1 | 5.4 |
| `8c101d7c` | 9001 to 9700 | 670 of 700, when the time ran out | 5 | 9.2 |

No workload threw. The goal was missed by 6 of 1,670 new workloads. The 30 without a result may include slow ones.
The next section has the fixes. The causes from 9178 on come from stack samples only:

| Seed | Step, ms | Cause |
|---|---|---|
| 8860 | 5.4 | A claim's survey is charged 0.2 µs for a worker with one constraint, so a step surveys about 1,600 workers. Four repetitions took 3.8 to 5.6 ms |
| 9178 | 5.1 | A pass that starts tasks on their own workers; two samples, which name no cause |
| 9257 | 6.4 | `Claims.recordChange` matches changed workers against the claims |
| 9282 | 5.5 | A claim's survey, as in 8860, in the step that also applies a plan |
| 9455 | 9.2 and 6.0 | `SystemVolumes.moveVolumes` reads every slot of a system job with volumes in one step |
| 9605 | 5.3 | Time in `scheduleJobs` outside its steps; no sample |

For 8860, matching against the worker's interned attributes gave 2.6 to 4.5 ms in four runs, which overlaps with the times without it,
and was not kept. A higher charge would bound the step. But a task is refused while a survey is incomplete, so that change needs a
measurement of start latency under the conditions.

The scan of 9455 has since been removed. A pass checks the first 128 vacancies of such a job, finds each one's volume in the `VolumeIndex`,
and fills no other vacancy. With the scan, a worker's registration took 15,004 operations beside 1,000 slots and 89,705 beside 10,000;
`StepBoundTest` now limits that growth to 1.5 times. The workload was not timed again. The search for a free index, when a volume's
worker has left and another has its id, still visits every worker.

These steps are bounded only by other limits, and were below 5 ms:

- Deleting a namespace releases up to 256 volumes, which took 3.2 ms in 6393.
- Creating a token or a namespace, and revoking a token, read all of up to 10,000 tokens.
- `Holds`, `Preemptions` and a registration with many retired incarnations list all slots of one worker.

## Claims, and time between the steps

The six seeds were repeated after [the change to the claims' counts](capacity-claims.md#a-changed-worker-costs-no-match), which also charges a survey's match 0.6 µs more and shares it among claims.
Start latency under the conditions was not measured for that charge. All runs in this section shared eight cores with other work, at a load average of 35 to 95.

| Seed | Step, ms | Cause | Result |
|---|---|---|---|
| 8860, 9257, 9282 | 5.4 to 6.4 | Surveys and changed workers, as above | At most 3.5 ms |
| 9178, 9455 | 5.1 and 9.2 | That of 9178 remains unknown | 2.7 and 3.1 ms |
| 9605 | Still 6.0 | Each poll of the fair queue walked past all flows with suspended bulk work | [They have their own set](fair-queue.md#skipping-bulk-work) |
| 10114 | 5.6 | Each of a step's 64 placements recorded a refusal in up to 64 claims | The step's size includes that. The costliest round of a test with 60 claims fell from 1,243,991 operations to 203,982 |
| 10479 | 5.2 | Between any two steps, the placer searched each claim's refusals for a due one | The result is cached. With one refusal, a claim costs 13 operations instead of 26 |

The last two came with the index of refusals. The stack sampler cannot explain time between steps, because it knows only the last of its many intervals.
Temporary timers around each call in `WorkRounds` found 9605 and 10479.

| Code | Seeds | Finished | Above 5 ms |
|---|---|---|---|
| With the fix for 9605 | 10001 to 10250 | 250 of 250 | 10114 |
| With that for 10114 | The six above, and 10114 | 7 of 7 | None |
| The same | 10251 to 10790 | 536, and four were running when it was stopped for the next fix | 10479 |
| With that for 10479 | 10479, those four, and 10791 to 11020 | 235 of 235 | None |

So 2 of 1,020 new workloads had a step above 5 ms, and none threw. Both pass since their fixes. The goal is not yet shown, because only 234 new workloads ran on the final code.

## What it does not limit

It also times work on other threads, and that is not within 5 ms. In seeds 2001 to 3000, the worst cases were:

| Work | Worst, ms | Workloads above 5 ms |
|---|---|---|
| A follower applies one entry | 18 | 171 |
| One plan | 328 | 908 |
| The preview of a job (100,000 tasks with many ports) | 21,052 | 148 |

These are single measurements at a load average of 40 to 100. Long plans and previews have threads of their own, but a
follower's apply delays its workers' starts. The search does not run the consensus core, the gateway or HTTP, and it does
not see collector pauses. Nor does it render templates, restore a backup, send early plans or limit the bulk
orders in flight, and its commands bypass the fair queue.
