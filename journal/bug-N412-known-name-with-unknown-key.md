# N412: `release-hold` overlooked a worker that had a known name and a new key

**Found by** an independent tester (a model) of the fix of [N323](bug-N323-release-hold-beside-unknown-worker.md), before the release. The worker had been removed and installed again in the lost entries, and its slot ran twice.

**Cause.** The server refused the worker for its key, but reported only names without a record.

**Fix.** It reports every key that the name's record lacks. The report is resolved once that machine has renewed as a member in the new epoch.

**Failed attempt.** At first only a member with the reported key resolved it. But an agent enrols again with a new key, so on real processes the hold could not be released.
If two live machines share the name, and the member is one of them, the other then went unreported: [N482](bug-N482-earlier-key-resolves-unknown-worker.md).

**Test.** `EpochTest.workerWithAKnownNameAndAnotherKeyIsUnknown`.

**Cost.** An agent whose key was replaced long ago, and that still runs, blocks `release-hold` too.
