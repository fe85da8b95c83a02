# N19: on a slow link a worker fetched its templates in a loop

**Found by.** An independent tester of the clients (a model), on the work for 0.3.0.

**Symptom.** At 4 Mbit/s, with 19 MB of rendered files, a changed secret had not arrived 90 s after a rolling restart of the servers.

**Cause.** Each new primary sent every file whole, in the same order, and the primary changed again before the transfer ended.

**Fix.** A request names the digest of the inputs that each task has. The server uses it as the base of a delta, which for unchanged files is a few
bytes.

**Tests.** `InputBoundsTest.anotherServerSendsNoFileThatTheWorkerHas`, `InputTableTest.requestToANewPrimaryNamesTheDigestOfTheInputs`.
