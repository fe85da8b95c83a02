# N346: the rollout of a blocked job had no events

**Found by** an independent tester of the API and clients (a model).

**Symptom.** One of four slots fitted nowhere. An update awaited promotion and succeeded, but the stream had only `job.blocked`, so a pipeline that promotes on the event waited for ever.

**Cause.** Each write of a job's record gave one event, and `job.blocked` took precedence over the rollout's status.

**Fix.** Such a write also gives the rollout's event if its status has changed. The first attempt lacked that condition, which was [N469](bug-N469-false-rollout-event.md). It comes last in its entry, so that the other events keep their cursors.

**Test.** `BlockedJobViewsApiTest.rolloutOfABlockedJobHasItsEvents` failed without the fix. The tester's script passes on real processes.

**Cost.** One more event for each such change.
