# N10: One declined worker deposed every leader

**Found.** By an independent tester of failover and leases (a model). The state budget refused one agent's registration.
Eleven healthy leaders were replaced in 72 s, and a dead worker's task was not replaced.

**Cause.** A gateway blamed the leader for every renewal that did not apply. Each stall and election also suspended the
expiry of leases.

**Fix.** The budget no longer refuses a known worker (O8). For any other cause, a worker counts against no further
leader once a majority of the voters has declined it as leaders, until it renews. A batch in which one item throws is
decided again item by item, so that its renewals apply.

**Failed attempts.** A simulator test that filtered the worker's renewals passed without the fix, probably because the
leader's own gateway bypasses those filters. It was dropped.

**Tests.** `DeclinedRenewalTest` and `BatchIsolationTest`. The tester's reproduction on real processes passes now,
but it depends on the trigger that O8's fix removed.

**Cost.** Such a worker can still cause elections until three of five servers have led.
