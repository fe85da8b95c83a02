# L23: The cost of searches with static ports was never measured

**Found.** By a model that read the project's documents for admitted limits. Four workloads had once held a planner for
over 18 minutes.

**Cause.** Each evaluation listed the ports of every worker, repeatedly.

**Fix.** None was needed. `tiller-bench search --only 4215,4389,4805,4864` took 44 s on four busy cores, and its longest
plan 39 ms. The generator has changed since, so those seeds are no longer the same workloads.

**Tests.** `PlannerTest.staticPortThatIsInUseEverywhereCostsOneVisitOfEachWorker`, which fails when the planner's cache
of ports is disabled.
