# I17: a worker with 32 MiB of rendered templates was disconnected in a loop

**Found by** an independent tester of job inputs (a model). It took a link of 100 Mbit/s and a server's restart.

**Cause.** A server sent all requested inputs at once, beyond the connection's limit, and each new connection started from the beginning.

**Fix.** `SendQueue` renders and sends a message only once the connection has fewer than 64 KiB unwritten. [Rendered inputs](rendered-inputs.md) has the design and its cost.

**Test.** `InputBoundsTest.slowConnectionHasOneLargeMessageAndStillGetsSmallOnesAndOtherNamespaces`. The tester's reproduction on real processes passes.
