# N713: a failing shared dependency restarted every task, and emptied discovery

**Symptom.** Four tasks answered requests without their database, but their health check needed it. When it failed for 40 s, all four were restarted together,
and discovery listed none. A `failure_threshold` of 100 prevented the restarts, but not the empty list. A model found it by trying a report against Kubernetes on Tiller.

**Cause.** Each worker stopped its task at the threshold, knowing nothing of the job's other tasks, and discovery knew only "healthy".

**Fix.** The worker of a task that has been healthy reports `check_failure` (below or at the threshold) and keeps checking. The controller orders the stop, for at most
`max_unavailable` slots at a time. While no task is healthy, discovery lists those with a `check_failure`.

**What counts against the budget.** These were reasoned through; only the last was built.

| Rule | Why not |
|---|---|
| All unavailable slots, as for a drain | The failing tasks are unavailable themselves, so two of them would block each other. One slot that fits nowhere would keep every hung task from ever restarting |
| Restart freely while any task is healthy | When the dependency returns, the first task to pass its check would release the restarts of all others, up to one `interval` before they pass |
| Restarts that have not become healthy, without a limit | Tasks that need a quorum to become healthy, or one slot with a damaged volume, would hold up the others for ever |
| The same, each for at most `progress_deadline` | Chosen. The time is in the slot, so a new leader continues it |

The price: an outage that lasts longer restarts `max_unavailable` further tasks at each deadline, so four tasks leave discovery within 30 minutes by default. And many tasks that really hang
recover one after another, unless the job raises `max_unavailable`.

**Details.**

- A task that has never been healthy is still stopped by its worker. It serves nothing, and a bad version must fail its rollout as quickly as before.
- "Not healthy" was not enough for discovery, because a worker also reports that of a task that is exiting. Such a report clears `check_failure`.
- An assignment echoes `check_failure`, so a lost report is repeated and a recorded one is not. Repeating it at every renewal, like `completed`, needs no new field, but
  would send every failing task of the fleet through the leader every few seconds during just such an outage.
- Templates with `on_change: restart` still use only the healthy tasks. With the fallback list as "healthy", the restarted slot's address would have expired after 60 s, and restarted every client.
- Two flags were added to `SlotFlag`. One, with a scan of its slots, would make each pass linear in the failing tasks.
- The launch asks for these reports only at feature level 4. A supervisor of 0.3.0 ignores that and stops its tasks itself, as does any task that started before the upgrade.

**Other stops without the budget.** All callers of `orderStop` and the worker's stops were read. Those by a user, at a drain's deadline, of a duplicate and of an expired lease must not wait.
A rollout or a drain replaces unhealthy tasks at once, also while discovery lists them as a fallback. That stays: a new version is how a user repairs such a job, and each new
task that cannot become healthy would otherwise hold the correction up.

**Tests.** With only the new fields added, 9 of the 10 cases of `HealthRestartTest`, all of `FailingCheckDiscoveryTest` and two new ones of `TaskSupervisorTest` failed.
`LeaderChangeTest.tasksWhoseChecksFailTogetherRestartOneAtATime` runs the real agent with lost reports and a change of leader.
