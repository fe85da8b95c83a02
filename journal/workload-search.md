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
static port it lists the ports of every worker in every evaluation, which the search's estimate does not charge. That is
not fixed.

Most are one mistake: the work estimates assumed a worker with 30 tasks, or a rule with three values. The rehashing could
not have been found by counting visited records, since it happens inside the JDK.

## What it does not limit

It also times work on other threads, and that is not within 5 ms. In seeds 2001 to 3000, the worst cases were:

| Work | Worst, ms | Workloads above 5 ms |
|---|---|---|
| A follower applies one entry | 18 | 171 |
| One plan | 328 | 908 |
| The preview of a job (100,000 tasks with many ports) | 21,052 | 148 |

These are single measurements at a load average of 40 to 100. Long plans and previews have threads of their own, but a
follower's apply delays its workers' starts. The search does not run the consensus core, the gateway or HTTP, and it does
not see collector pauses. Its jobs have no images, secrets or health checks, and are all in one namespace.
