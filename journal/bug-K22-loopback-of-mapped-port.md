# K22: local clients came from a container's own loopback

**Found by** an independent check of release 0.2.0 (a model). Another namespace logged in to PostgreSQL without a password.

**Cause.** pasta forwards such traffic through the loopback of its namespace.

**Fix.** pasta has a namespace of its own, with NAT; see [the design](sharing-a-worker.md).

**Test.** `ContainerTest.trafficFromTheWorkersLoopbackIsNotLocalToTheTask`. It passes; the fix is older than this file, and I did not run
the test without it.

**Cost.** Workers need `ip` and `nft` for mapped ports.
