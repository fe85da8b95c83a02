# N467: no write passed a proxy that closes each connection

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** Behind nginx with `keepalive_timeout 0`, every write failed with 428.

**Cause.** The fix of [N345](bug-N345-refusal-behind-load-balancer.md) made a new connection forget the clock readings, also the one that the 428 had just brought.

**Fix.** That part is undone.

**Test.** `ClosedConnectionTest.clockReadingOutlastsItsConnection`. The tester's reproduction passes.

**Cost.** For 5 s after a server's restart, its former clock looks like a second server's, so a write that meets only 503 can end as unknown.
