# N718: a task is blocked on a few workers although all tasks would fit

**Status.** Open. No fix was tried.

**Reproduction.** Run `tiller dev --servers 1 --simulated-workers 2`, whose workers have 32 cores each, and submit jobs of one task in sequence.

| Cores of the jobs, in order | Allocation of the workers | Result |
|---|---|---|
| 16, 16, 32 | 16 and 16 | The last job is blocked |
| 32, 16, 16 | 32 and 16 + 16 | All run |
| 16, 16, 12, 10, 10 | 16 + 10 and 16 + 12 | The last job is blocked, although 16 + 16 and 12 + 10 + 10 fit |

**Cause.** `CandidatePool.findWorker` ranks [headroom](placement.md) above tightness. After the first task of 16 cores, 75% of the cluster is free, so the headroom is 25% of a worker.
The second task would fill the first worker, and therefore takes the idle one. No running task moves to consolidate capacity for a blocked one.
The headroom was measured on 8,000 workers, where hundreds keep capacity for a large task.

**Workaround.** Submitting the largest jobs first helps in the second row, but the third row is already in that order. Add capacity.

**Tests.** `FragmentationTest` has the first and third rows, in similar proportions, as expected failures; each lacks only its last job. Its control passes: two tasks of 30% keep the headroom, and share a worker.
