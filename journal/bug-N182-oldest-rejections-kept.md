# N182: beyond 500 unreported rejections, the latest were lost

**Found by.** An independent tester of consensus and storage (a model), as a lead from reading the code. The simulator confirmed it.

**How it showed.** A leader committed 510 undecodable entries, and failed before it had reported them. Its successor listed the first 500.

**Cause.** The full queue of unreported rejections dropped each new one.

**Fix.** It drops the oldest.

**Test.** `DamagedStateTest.successorReportsTheLatest500Rejections`.

**Cost.** None measured, because the bound is the same. Beyond 500 unreported rejections the first is lost, which may be the one that explains the others.
