# N125: preemption stopped tasks of high priority although lower ones sufficed

**Found by** an independent tester of the scheduler (a model). 300 full workers ran 290 tasks of priority 80 and 10 of priority 0. A job
that needed 10 workers mostly stopped those of priority 80.

**Cause.** The search compared a random sample of at most 48 workers. There was a second cause: one plan uses at most 16 workers, and the
next plan skipped those even if they had victims of the lowest priority left.

**Fix.** The search ranks every worker by an estimate from `PreemptibleCapacities`: the highest priority among its victims, and a lower
bound of their number. Ties are random. It selects victims on the best 48, and on further workers only while their estimated priority is
lower than the best selection's. If a task's victims of strictly lowest priority are on a worker where the job already awaits others, the
task waits for the next search. A system job needs every worker, so it keeps the sample.

**Test.** `VictimChoiceTest` failed without the fix in five cases.
`PreemptionTest.lowestPriorityAmong8000WorkersIsFoundWithinTheThoroughEffort` bounds the work for workers with one task each.

**Cost.** A search that finds victims now reads every worker's cache entry, as one that finds none always did. With 8,000 full workers,
256,000 tasks and 40,000 jobs, on a loaded machine, the median search took 8 ms in place of 2 ms with a current cache, and 180 ms once all
entries had expired, which they do after 2 s at that size. A search without victims took 220 to 260 ms then, and now takes 200 ms. This runs
on a planner's thread, not the leader's. The number of victims is still minimized greedily, and a worker that is held for another job is
still left out.
