# N630: a failed rollout keeps too many extra slots

**Closed in 0.4.0** by [explicit rollouts](explicit-rollouts.md): a rebalance with extra slots has a deadline. The text below describes 0.3.0.

**Found by** the simulator at `8ea7831e`, in the seeds 7112275 and 7317794. **Open; it was not run on real processes.**

**Symptom.** A rollout failed without a revert, after a rebalance. One slot stayed empty, because the new version fitted nowhere. Two extra slots kept running, one of them with the failed version.

**Cause.** A rebalance was pending when the update was submitted. It waits while the rollout runs, and resumes after its failure, with the moves that it found for the small old version.
Their destination has no room for the new version, because an extra task of the rollout runs there. `SlotDecisions.rebalanceTasks` stops such a task only while no slot is unavailable, and one is empty because of that same task.
So the rebalance never ends, and its waiting moves keep `max_surge` extra slots.

**Test.** `HeldRolloutTest.jobKeepsNoMoreTasksThanItsCount` is expected to fail. It replaces a test of the first seed, which passed once other messages had changed.
A first attempt requested the rebalance after the update, and did not fail. Of nine pairs of worker sizes, all stayed stuck with the rebalance first, and none with the update first.

**Cost.** None, because nothing was changed.
