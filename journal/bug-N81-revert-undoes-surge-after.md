# N81: an automatic revert undid changes of surge_after and update

**Found by** an independent tester of the scheduler's fixes (a model). The change was separate from the failed submission.

**Cause.** `AutomaticReverts` did not keep those fields.

**Fix.** It keeps each field that a submission changed without replacing tasks. The result must be a valid definition, so a stable
version with a volume gets no `surge_after` or `max_surge`, and `progress_deadline` stays above `min_healthy`.

**Test.** `AutomaticRevertTest.laterChangeOfSurgeAfterIsKept` and `laterChangeOfTheUpdatePolicyIsKept` failed without the fix.

**Cost.** A `progress_deadline` that was shortened to end a bad rollout also applies to the revert.
