# L9: a retry applied twice after its key had expired, and membership changes ignored keys

**Found by.** A review of the project's documented limits (by a model).

**Symptom.** Once two generations of records had been dropped, a repeated scale applied again. A repeated transfer of leadership undid a later one.

**Cause.** A key is opaque, so a server cannot tell an expired one from a new one. Membership commands bypass the controller, which records keys.

**Fix.** The client sends `Tiller-Key-Age-Ms` whenever an earlier attempt may have applied. If the key has no record, and is older than the records
are known to reach back, the server answers 409 with the outcome `unknown`. The time that a request waits in the server counts too. After a membership
change succeeds, its server records that under the key before it answers.

**Tests.** `RepeatedWriteApiTest.repeatWhoseKeyMayHaveExpiredIsNotAppliedAgain` and `repeatedTransferOfLeadershipDoesNotUndoALaterOne`.

**What remains.** A retry without the header, such as one from a new process, cannot be recognized after its record is gone: that would take unbounded
memory. A membership change whose server dies or is removed before it records the success is decided again when it is repeated.
`LateWriteApiTest.retryWithAnExpiredKeyDoesNotOverwriteANewerWrite` shows the first case, and is expected to fail: the retry creates another version.
The second case has no test.
