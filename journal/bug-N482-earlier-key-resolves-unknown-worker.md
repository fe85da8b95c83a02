# N482: `release-hold` took another machine's renewal for the unknown worker's

**Found by** an independent tester (a model) of the fix of [N412](bug-N412-known-name-with-unknown-key.md), before the release. In the entries that a forced recovery lost, a worker's key was revoked,
and another machine enrolled with its name. The recovery made the revoked key valid, and its agent renewed. `release-hold` succeeded, and the other machine's slot ran twice.

**Cause.** The report of an unknown worker had only a name, so any renewal under that name resolved it, or prevented it.

**Failed attempt.** Only a `ready` member with another key than at the time of the report resolved it. But the earlier machine gets such a key too if it enrols again:
on real processes, the slot then still ran twice. That attempt also caused [N502](bug-N502-rejoined-worker-is-unknown-again.md).

**Fix.** The report identifies the machine, by the key and the incarnation of its refused connection. It is resolved once that incarnation has renewed in the new epoch,
or the key that replaced the reported one has. For the latter, an enrolment names the machine's previous key, and during a hold the worker's record keeps it.
`worker remove --force` declares the machine of one key off.

**Tests.** `EpochTest.enrolmentOfAnotherMachineDoesNotResolveAnUnknownWorker` and `renewalWithTheEarlierKeyDoesNotResolveAnUnknownWorker` failed without the fix.
`renewalWithTheSuccessorOfItsKeyResolvesAnUnknownWorker` and `forcedRemovalDeclaresOneOfTwoUnknownMachinesOff` cover the rest. On real processes, the release is refused until the
right machine has joined, with a worker of 0.2.0 too.

**Cost.** One more field in an enrolment, and one in a worker's record at feature level 3. The servers do not recognize a machine that returns with a new supervisor if its data directory was emptied,
or if it or a server runs 0.2.0. The operator then declares it off, or waits for the hold to end.
