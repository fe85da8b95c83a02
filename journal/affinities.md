# Affinities

**Problem.** Jobs could require a kind of worker, but not prefer one, nor say "with" or "away from" another job. Jobs without affinities must not pay for them.

| Option | Why not |
|---|---|
| Score the random sample of 8, as Nomad scores a sample | With 10 preferred workers among 8,000, the sample almost never has one |
| Sort all workers into tiers for each evaluation | Exact, but it visits every worker even when half of them are ideal |
| **Extend the pool's existing rank** | Chosen |

The pool already sets aside a worker that has more of the job's tasks than the best. Its rank is now the missed weight first, and that count second. So the search is exact, stops after a few draws when ideal workers are common, and
visits all workers only when they are rare. A job without affinities runs a loop over an empty array. Only the last option was built.

**Affinity goes before the preference for different workers.** The other order would give a job of 100 tasks only 10 of them on its 10 preferred workers. The cost is that one preferred worker gets every task that fits.

**They are outside `Placement`.** Inside, a change would restart each task on the worker that it already has, and jobs that differ only in affinities would be separate classes of blocked jobs.
