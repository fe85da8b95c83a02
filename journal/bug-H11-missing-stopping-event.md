# H11: a task that a rollout replaced got no `task.stopping` event

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** The task had left discovery, but its last event stayed `task.healthy` for its whole `shutdown_delay`.

**Cause.** A replacement on the same worker moves the old task to the slot's predecessors, and events covered only the slot's newest task.

**Fix.** The newest predecessor gets an event too. It comes after the entry's other events, which so keep the cursors that a server of 0.2.0 gives
them.

**Tests.** `StateViewsApiTest.taskThatARolloutReplacesGetsAStoppingEvent`.
