# N715: a blocked run kept later launches skipped for ever

**Symptom.** A scheduled job asked for more than any worker has. Its first child was blocked, and `overlap: skip` then skipped every launch, also after the template
was corrected. Neither the status nor an event showed a skip, or the backlog of `overlap: wait`. A model found it by reading; six of the seven cases of `UnstartedRunTest` reproduced it.

**Cause.** A child keeps the spec of its launch, and nothing limited its wait. The skip for `overlap` was the only one that recorded no reason.

**Fix.** When a launch is due and the child in its way has never had a task, that child fails if the template's requirements have changed or it has waited 12 hours (`UnstartedRuns`).
A skip records its reason like the others. The backlog's text is derived from the stored times, so it cannot go stale. No record has a new field.

| Option | Why not |
|---|---|
| The deadline is always the next scheduled time | An identical successor gains nothing, and loses its predecessor's position in the queue and its reserved workers. An hourly run that waits 90 minutes for its dependency would never run |
| A `start_deadline` field | No default is both short enough for a correction and long enough for a busy cluster, and an option fixes nothing for those who have not set it |
| Fail the child at any change of the template | An ordinary deploy would fail a run that is only waiting for its dependency |
| Give the waiting child the template's new spec | It loses no run, but overwrites a user's direct change of the child, and is a second path through quotas and dependency cycles |

**Limit.** A run that has had a task has no deadline, because failing it would discard finished work. If it is blocked later, the template's status names it.
