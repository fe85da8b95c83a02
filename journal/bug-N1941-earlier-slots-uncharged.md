# N1941: an update frees the charge of slots that it has not replaced

**Found by** a model, by reading the charges. It was not shown on real processes.

**Cause.** Every slot was charged for the ports, devices and counted resources of the current version. An unpromoted canary without them lowered the charge of a slot from 5.5 kB to 448 bytes,
while the other slots kept running the stable version.

**Fix.** A slot is charged for the largest version in the job's history.

**Cost.** That charge lasts until the version leaves the history.

**Test.** `StateBudgetTest.slotsOfAnEarlierVersionKeepTheirCharge` failed before.
