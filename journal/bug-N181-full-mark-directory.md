# N181: a full `/dev/shm` kept a rebooted server out of service

**Found by.** An independent tester of consensus and storage (a model), as a lead from reading the code.

**Cause.** Recovery ends with the creation of the high-water mark, whose failure counted as one of the disk.

**Fix.** A running server then deletes any earlier mark, logs a warning, and keeps the mark in its own memory. Its next start is
unverified. `--trust-disk` still fails, because its only effect is the mark.

**Test.** `LocalDiskTest.onlyARunningServerKeepsAMarkThatItCannotStore`.

**Cost.** After a start with a full `/dev/shm`, the next restart counts as a reboot, and needs the answers of peers. Nothing changes otherwise, so nothing was measured.
