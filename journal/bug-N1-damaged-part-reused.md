# N1: new snapshots reused a damaged part

**Found by.** An independent tester of consensus and storage (a model), on the unreleased 0.3.0.

**How it showed.** One bit of a `.part` file changed while a sole voter ran. Three further snapshots named that part, and after a
restart the server had no usable snapshot.

**Cause.** A snapshot checked only that the parts it reused existed.

**Fix.** It verifies their checksums, and otherwise writes all content again from memory.

**Test.** `DataDirectoryTest.snapshotReusesNoDamagedPart`.

**Cost.** Each snapshot reads the parts that it reuses.
