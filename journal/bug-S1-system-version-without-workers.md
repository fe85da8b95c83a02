# S1: a system job's version that matched no worker stopped every task

**Found by** an independent tester of the scheduler (a model). With a misspelled datacenter, 4 of 4 tasks stopped at once and the
rollout succeeded. A change from a service to a system job ignored the budget too.

**Cause.** Old tasks were tested against the new version's constraints, and a rollout without slots counted as a success.

**Fix.** A slot that only an earlier version matches keeps its task, and restarts it, until the rollout has succeeded. A rollout
with only such slots fails at its deadline. A former service's task counts as an outdated task of
its slot, on whichever worker it runs.

**Failed attempt.** Retained slots first asked for workers like any other. In simulator seed 2653 one preempted for a task that
was about to stop, while another job overtook the new version. In a promoted rollout they now restart only where they fit.

In seed 30036645, damage had removed the stable version's record, and slots stayed empty for a version that no longer existed. Such a
job now fills them with the current one. Only that seed shows it.

**Canaries.** The stable version could not fill a slot of another type, so empty slots started the unpromoted version. Until the
promotion it now takes the current type, and fills them. A former service restarts only the slots that ran it, since a
service of one task must not spread to every worker.

The first attempt limited a former system job in the same way. Its extra slots then had nothing to run, and without them simulator
seed 61000248 stopped a healthy task in spite of `max_surge`.

A failing canary of a new system job could not leave its slot while a second worker was tried, so two ran, in 2 of 3,000
seeds of `RandomRolloutTest`. Such a canary now fails the rollout at once.

**Test.** Eight cases of `SystemRolloutTest` on excluded workers and changes of type, and
five of `CanaryTest` on changes of type, failed without the fix. The tester's reproduction on real processes
now holds.

**Cost.** Excluded workers run the old version until the rollout ends. A change of type can stop one task more than
`max_parallel`, because a slot's worker may be full with another slot's task. Until a promotion, a worker can run two tasks of a former system job.
