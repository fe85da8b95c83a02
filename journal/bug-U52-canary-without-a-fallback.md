# U52: a canary rollout had no fallback version after damage

**Found by** the simulator's seed -40369391, which a model traced.

**Symptom.** Damage deleted a job's stable spec. A later canary rollout restarted its extra task without end, or gave the unpromoted version to more slots than `canary`. The first submission after the damage needed no promotion at all.

**Cause.** `stable_version` still named the deleted spec, and `JobVersions.writeSpec` chose a fallback version only if that field was 0. It also took a missing current spec for a new job, whose first rollout is promoted.
Without another version the extra slot ran the target, counted as the canary, and so ended the need for itself.

**Fix.** A new rollout clears a `stable_version` without a spec, and only a new run skips the canaries. A rollout that loses its stable or fallback spec later chooses a new fallback at its next pass, which also repairs stored jobs.
If no version is left, an extra task is no canary.

**Cost.** None in speed. After such damage, a submission with `canary` needs its promotion like any other.

**Tests.** Seven cases of `MissingSpecRolloutTest` failed before. It needs a faulty entry, so it was not run on real processes.

**Still open (N1981).** If the deleted spec was the only one of its revision, a different submission replaces all its tasks at once, like those of a purged job of the same name. Nothing in a task tells the two apart,
and the rules for moves and downloads read the spec of a running task, so a change of the classification alone would make them throw. Submitting the former file first restores the spec and keeps the tasks. The test has both cases.
