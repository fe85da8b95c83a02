# Checking rollouts at random

The simulator missed the bugs of canaries, reverts and volumes: its workload has no volumes or quotas, and it checked none of their rules.
Changing that workload would change what every recorded seed replays. So `RandomRolloutTest` drives the controller alone, with one job
beside a schedule in one quota. It mixes canaries, extra slots, volumes, ports, changes of type, reverts, drains, reused worker ids and new leaders.

After each step it checks that:

- no more than `canary` slots run an unpromoted version, and nothing but the documented causes promotes it;
- a rollout that succeeds leaves no old task, except a system task on a worker that is not ready;
- the count is that of the last scaling, or of a later submission;
- the usage rises only within the quota;
- no volume's record disappears without a deletion, and each task runs on its volume's worker.

At the end, a good version must reach every slot. Before the fixes, 43 of the 200 seeds failed. After them, 6,000 passed
(`-Drollout.seeds=6000`, 80 s).

Two cases are exempt, and each has a test that is expected to fail: the number of canaries after a
[change of type](bug-S1-system-version-without-workers.md), and the usage [beside a surplus task](bug-S8-automatic-revert-quota.md).
