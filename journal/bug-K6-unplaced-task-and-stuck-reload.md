# K6: a task that fitted was not placed, and a diverged server never reloaded

**Found by.** The simulator, in seven seeds.

**How it showed.** In six, a slot stayed empty although it fitted. In seed 1336117, a diverged server waited for a snapshot for
ever.

**Cause.** Five separate mistakes in the handling of blocked jobs. And a server asked for a new snapshot that needed its own
confirmation.

**Fix.** See [the six seeds](blocked-jobs.md#six-seeds-in-which-a-task-that-fitted-was-not-placed) and [the
reload](damaged-state.md#a-reload-that-waited-for-ever). The seeds were not replayed for this entry.

**Test.** `BlockedJobTest`, and `DivergenceTest.divergedServerReloadsWhileAnotherRebuildsItsDisk`.
