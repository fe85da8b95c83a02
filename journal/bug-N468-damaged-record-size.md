# N468: a flipped bit that changed a record's size failed reads with 500, and ended the server

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** Reads of the job got 500 from that server, which no client repeats elsewhere. A scale of the job then ended it.

**Cause.** Protobuf memoizes a record's size, and throws if its encoding has another. Only the scrubber and the snapshot caught that.

**Fix.** `Digests.hashRecord` gives such a record the hash of no bytes, so every check treats it like any other damage.

**Test.** `DamagedRecordApiTest.readOfARecordWhoseEncodedSizeHasChangedIsRefused`.

**Cost.** None measured: the hash of an intact record is the same.
