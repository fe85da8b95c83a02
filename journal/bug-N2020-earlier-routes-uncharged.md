# N2020: earlier routes were claimed in namespaces for which they were not charged

**Found by** an independent tester (a model), on real processes. 500 jobs had five versions with 32 routes for one importer, and then an unpromoted one for eight.
At a charge of 87 of 102 MiB, the live heap was 347 MiB of 512, and 492 MiB with TLS options. No server exited in those runs.

**Cause.** Until a rollout succeeds, a job claims the routes of all versions since the stable one, in the importers of the current one. Each version was charged only for its own importers.

**Fix.** A job is also charged for the further importers of those routes. A job without a stable version counts all its versions, because the leader's choice of one cannot be refused.

**Cost.** An update that adds importers needs up to 0.2 MB for each earlier export with 32 short routes, until its rollout succeeds.

**Test.** `RouteClaimTest.routesOfTheStableVersionAreChargedForTheImportersOfTheCurrentOne` failed before. `RandomBudgetTest` now also draws claims and several importers.

**Rerun.** The last version is refused once the budget is full, and the heap stays at 52 MiB.
