# N1750: blocked jobs within the budget end one leader after another

**Found by** an independent tester (a model), on real processes. Blocked jobs with a constraint of their own took 87% of the budget, and two leaders in turn exited with OutOfMemoryError.

**Cause.** The budget counted only the replicated records. The leader also listed such a job's class under each of up to 128 workers, and indexed it by its constraint's values.

**Fix.** The budget leaves room for two states, and a leader reloads none. So its state and indexes may together take twice the charge, and now do:

- Classes of 17 to 128 workers share 250,000 list entries. Beyond those, further classes use a set of bits, as larger ones do.
- A job with constraints or datacenters is charged one bit for each worker, and three elements for each value.
- A job's charge includes its history in advance ([N1747](bug-N1747-scale-downs-exhaust-heap.md)).

Charging the lists themselves would have added 6 kB to every job with a constraint, although few are ever blocked. Arrays in place of the trees would all grow or be compacted in one step.

| Waiting job | Heap on the leader before this fix, bytes | Charge then, with the history |
|---|---|---|
| Without a constraint | 3,507 | 3,044 |
| With its own constraint, which 120 workers pass | 10,049 | 3,314 |
| With 100 values of its own | 27,259 | 10,491 |
| With 16 kinds of devices | 5,951 | 10,365 |
| With 16 counted resources | 7,471 | 10,365 |
| With 16 dependencies | 10,222 | 9,499 |

**Cost.** At 50,000 workers a job with constraints is charged 6 kB more. Beyond about 2,000 classes of 128 workers, freed capacity is tested against further classes one by one, if their jobs fit it.

**Test.** `LeaderHeapTest` measures those six backlogs in a JVM of its own. It failed for the second and third.

**Rerun.** The backlog reaches 95% of the budget with 43,500 jobs, and no write waits a second.
