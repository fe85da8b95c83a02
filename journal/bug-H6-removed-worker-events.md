# H6: a worker's events omitted its removal

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** After `worker remove --force`, `/v1/events?worker=NAME` had neither `task.stopped` nor `worker.removed`.

**Cause.** Entries name a worker by id, which was resolved in the state at the time of the read.

**Fix.** Each server notes the name and sequence of a removal when it applies it, for the last 16,384 removals. A server that has an entry has applied
all later ones, so no record had to change.

**Tests.** `StateViewsApiTest.eventsOfARemovedWorkerKeepItsName`.
