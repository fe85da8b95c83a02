# N11: The early planner retained a state across snapshot fetches

**Found.** By an independent tester of failover and leases (a model). A follower at 94% of its budget ran out of memory
during its second fetch.

**Cause.** The early planner kept the state of its last use, which shares nothing with a fetched one.

**Fix.** That of [R7](bug-R7-idle-planners.md).

**Tests.** `IdlePlannersTest.earlyPlannerReleasesAReplacedState`. The tester's reproduction on real processes passes
now.
