# S15: a new job inherited a purged job's static port

**Found by** an independent tester of the scheduler (a model). A job created while its purged namesake was stopping got that
static port as a dynamic one.

**Cause.** A successor copied its predecessor's ports.

**Fix.** It takes only those in the worker's range.

**Test.** `PortUpdateTest.newJobDoesNotInheritTheStaticPortOfAPurgedOne` failed without the fix. The tester's reproduction on real
processes now holds.
