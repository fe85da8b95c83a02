# L9: a retry applied twice after its key had expired, and membership changes ignored keys

**Found by.** A review of the project's documented limits (by a model).

**Symptom.** Once two generations of records had been dropped, a repeated scale applied again. A repeated transfer of leadership undid a later one.

**Cause.** A key is opaque, so a server cannot tell an expired one from a new one. Membership commands bypass the controller, which records keys.

**Fix.** The client sends `Tiller-Key-Age-Ms` whenever an earlier attempt may have applied. If the key has no record, and is older than the records
are known to reach back, the server answers 409 with the outcome `unknown`. The time that a request waits in the server counts too. After a membership
change succeeds, its server records that under the key before it answers.

**Tests.** `RepeatedWriteApiTest.repeatWhoseKeyMayHaveExpiredIsNotAppliedAgain` and `repeatedTransferOfLeadershipDoesNotUndoALaterOne`.

**A membership change without a recorded success.** Its server can die, or be removed, before it records the success. A repeated transfer then moved the leadership again.
The check of a repeated addition or removal looked only at the latest request for that server, and ran before the command was forwarded, so a slow attempt could pass it too early.

The record that precedes each change now holds the term, the leader and the position in the audit log, and every attempt carries those to the leader (`MembershipRequests`).

| Attempt | The leader's answer |
|---|---|
| An addition or removal, after any request for the opposite | 409, outcome `unknown` |
| A transfer to any server, once another server leads | Success, without a transfer |
| A transfer whose target does not lead, two or more terms later | 409, outcome `unknown` |

`LateCommandTest` has a case for each row. The cost: a transfer that meets two unrelated elections must be requested again. The check needs feature level 3.

**A repeated command.** A new process of the CLI knew no age. The key that it prints now ends with its time of creation, from which a repeat computes the header (`UnknownOutcomeTest`).
That uses the wall clock; one that is behind gives a smaller age, as before.

**What remains.** A retry with an opaque key and without the header cannot be recognized after its record is gone. To answer it and a new request differently, the cluster must tell any set of
past keys from its complement, which takes memory in proportion to all writes ever made; a filter of fixed size would instead refuse more and more new writes. `LateWriteApiTest.retryWithAnExpiredKeyDoesNotOverwriteANewerWrite` shows that, and is expected to fail: the retry creates another version.
