# N712: a preemption stopped every task of a service although equal victims existed

**Symptom.** Three workers each ran one task of `store` (`max_unavailable: 1`) and one of `cache` (`max_unavailable: 3`), at one priority.
An urgent job with three tasks stopped all of `store`. A model found it by trying a report against Kubernetes on Tiller.

**Cause.** `VictimSelector` ranked victims by priority and number only, and a tie went to the worker's oldest task, which is the same job on every worker.

**Fix.** A search keeps one budget for each victim's job (`VictimBudgets`), and ranks by the highest priority, then by the victims beyond
their budgets, then by number. Batch tasks and unhealthy tasks cost nothing. Four things were needed beyond the order itself:

| Case | Mechanism |
|---|---|
| The placements of one plan | Each choice uses up the budget. Budgets only shrink, so a worker's selection is made again only when it reaches the head of the queue |
| Concurrent plans | A preemption names the healthy tasks that must remain in each job. The leader compares that with the job's summary, and refuses a preemption whose budget has been used since. The usual retry then finds other victims |
| The right victims are on few workers | The search compared 32 more workers than it needed. While its best choice exceeds a budget, it now examines up to 512 more |
| One worker has only the protected job | A tie on the other workers goes to the larger remaining budget |

**Options not taken.**

- Budget before priority, as Kubernetes orders them. The default `max_unavailable` is 1, so nearly every service would shield its second task at the
  cost of higher priorities, against the manual's "lowest priority first".
- A hard budget. A job of low priority could then block an urgent one for ever.
- The leader computes the budget itself. The summary counts a task on a disconnected worker as healthy, and correcting that visits every slot of
  the job, which is too slow for the leader's thread. The planner does the visit and sends the resulting bound. A planner of 0.3.0 sends none, and
  a leader of 0.3.0 ignores it, so no feature level is needed.
- Examine every worker. When all victims exceed their budgets, which is usual for a large preemption, each plan of 16 workers would visit all of the
  cluster's tasks. This was reasoned, not measured.

**Tests.** Seven of the eight cases of `VictimBudgetTest` failed before; the eighth guards the order of priorities.

The new ties changed which inputs show the known inexactness of previews (N215): with 3 workers the rollout now equals its preview, so that test uses 4 workers, which
differ by one task before and after. Over 90 combinations of workers, `max_parallel`, `max_surge` and size, the rollouts preempted 201 tasks more than their previews before, and 206 after.
