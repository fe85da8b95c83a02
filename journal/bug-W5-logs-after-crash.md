# W5: a crash made the newest logs the first to be deleted

**Found by** an independent tester of the workers (a model). After a supervisor's death, a long-running task's log was deleted while 200
older ones stayed.

**Cause.** Only a regular end set the time of the task's directory. Cached downloads had the same mistake.

**Fix.** A task that still has its sandboxes counts as ended when the next supervisor finds it. Downloads in use get the current time at
each collection.

**Test.** `TaskDirectoryCollectorTest.taskOfAKilledSupervisorCountsAsJustEnded` and
`DownloadCacheTest.entryThatWasInUseSurvivesAKilledSupervisor` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.
