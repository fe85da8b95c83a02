# N482: `release-hold` took an earlier machine's renewal for the unknown worker's

**Found by** an independent tester (a model) of the fix of [N412](bug-N412-known-name-with-unknown-key.md), before the release. In the entries that a forced recovery lost, a worker's key was revoked,
and another machine enrolled with its name. The recovery made the revoked key valid, and its agent renewed. `release-hold` succeeded, and the other machine's slot ran twice.

**Cause.** Any renewal under the name resolved the report of an unknown worker, or prevented it.

**Fix.** The report names the key that the member had at that time. Only a `ready` member with another key resolves it. The status matters because a record keeps its last renewal
when its key is revoked and replaced.

**Test.** `EpochTest.renewalWithTheEarlierKeyDoesNotResolveAnUnknownWorker` failed without the fix, with the renewal before and after the report.

**Cost.** While two agents run with one name, `release-hold` is refused, even if the refused agent has no task. The operator stops one and enrols the other again, or waits for the hold to end.
The server cannot tell which machine enrols with the new key, so that must be the unknown one unless it is off.
