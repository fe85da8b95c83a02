# W19: new tasks kept ports outside a changed range

**Found by** an independent tester of the workers (a model). After a restart of the agent with other `--ports`, every rollout kept
the old ports.

**Cause.** A successor copied its predecessor's ports.

**Fix.** It takes only those in the worker's current range.

**Test.** `PortUpdateTest.successorGetsAPortOfTheWorkersNewRange` failed without the fix. The tester's reproduction on real
processes now holds.
