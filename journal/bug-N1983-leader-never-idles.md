# N1983: a rollout's success is rolled back without end

**Open.** Found by seed 1000645 of commit c08e2205, with and without the stricter checkers. Later commits change its history, and there is no directed test yet.

**Symptom.** The leader's replica thread "ran 300016 tasks without idling", and committed no change of a job meanwhile. Two blocked jobs had failed rollouts and an empty slot.

**What a profile shows.** Passes alternate between a partition and the leader's thread. They create a rollout's success, decide the job again, try a start on the slot's own worker, and queue the job again at once.

**Cause, inferred from that.** A rollout is finished only once no slot has `LOCAL_VACANCY`, and only the leader's memory knows that the own worker was tried.

1. A serial pass tries that worker in vain. The success is now due, so it queues the job.
2. The next pass runs in a partition, and writes the success. That changes the goal, so the worker is tried again, which needs the leader's thread.
3. The rollback discards the success, and the knowledge that the worker was tried. The serial repeat is step 1.

On real servers it would last only while rounds are partitioned.

**Attempt.** With one change to `Reconciler.reconcileSlots` at that commit, the seed passes: if the decision after an edit begins with a rollout's action, call `reconcileJob` at once instead of queueing the job.
It is not in the product, because no test fails without it yet. Directed tests with partitioned rounds, of an update, a canary and an automatic revert beside a slot whose own worker is full, all passed unchanged.
