# S33: adding a port gave a service's capacity away

**Found by** an independent tester of the scheduler (a model). A service with a static port gained a dynamic one. A waiting job
took its CPU, and the update and its revert stayed blocked.

**Cause.** A task was replaced in place only if its list of static ports was equal.

**Fix.** A successor may have any ports that are free or that its slot holds. One that needs only further ports does not wait
behind other jobs. A freed port wakes blocked jobs even if the worker's usage is unchanged.

**Test.** Six of seven cases of `PortUpdateTest.changeOfPortsKeepsTheWorkerFromAWaitingJob` failed without the fix. The tester's
reproduction on real processes now holds.

**Cost.** A slot holds both sets of ports until the old task exits. An update on a faulty worker still leaves it, as new tasks
must.
