# N562: after a quarantine, a canary replaced a healthy task despite `max_surge`

**Found by** a reading of the code, and shown in the controller's test fixture. It came from the fix of [N455](bug-N455-quarantine-beside-canary.md), before the release of 0.3.0.

**Symptom.** A quarantined service with `count: 1`, `canary: 1` and `max_surge: 1` was submitted without its regexp. Its only task stopped at once.

**Cause.** The stable version may not start in that rollout, so the budget ignored `max_surge`. That applied after every quarantine and change of the placement, also if the stable version had no regexp.

**Fix.** That exception is removed, which reopens a part of N455: a rollout that waits is less harmful than an outage that the job file excludes. The stable version
is now disabled only if the submission removes one of its regexps.

**Test.** In `CostlyInputTest`, `canaryAfterAQuarantineStopsNoTaskBeforeAnExtraOneIsHealthy` and `stableVersionStartsAfterAQuarantineForAnotherVersionsRegexp` failed without the fix.

**Cost.** The open part of N455.
