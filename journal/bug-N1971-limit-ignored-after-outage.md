# N1971: after a restore or an outage of workers, a release gave its version to all remaining jobs at once

**Found by** a tester (a model), on real processes. Twelve services came back with an unhealthy version, under a limit of one.

**Cause.** The default limit exempted each job without a live task at that moment.

**Fix.** It covers a service or system job that needs tasks and has had one.

**Cost.** New versions of services that are all down roll within the limit too. `--max-parallel-jobs` raises it.

**Test.** `ReleaseProgressTest.defaultLimitCoversServicesThatHaveLostTheirTasks` failed without the fix. The tester's reproduction on real processes passes.
