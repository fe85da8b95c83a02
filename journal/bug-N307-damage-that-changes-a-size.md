# N307: damage that changed a record's encoded size ended the server

**Found by.** An independent tester of the core (a model), before the release of 0.3.0.

**How it showed.** One bit of a task's `cpu_millis` was flipped in the heap of one of three servers. At its next scrub or snapshot the server exited with "Did not write as much data as expected",
and `tiller cluster repairs` listed nothing.

**Cause.** Protobuf memoizes a message's size, and throws if it then writes another number of bytes. An exception on the scrubber's or the snapshot's thread ended the process.

**Fix.** An exception of the scrubber counts as a digest mismatch, so the server reloads its state from a peer. A snapshot that cannot be encoded is abandoned and tried again.
In one run of the tester's script the server kept running, and the reload was listed after 125 s. Other threads that encode such a record before the scrubber finds it were not examined.

**Tests.** `UnscrubbedDamageTest.recordWhoseEncodedSizeHasChangedIsReloaded` and `CompactionTest.snapshotThatCannotBeEncodedIsAbandoned`.

**Cost.** The server keeps the damaged record until its next full pass, as with any other such damage, and takes no snapshot meanwhile. An exception that has another cause is logged, and is treated in the same way.
