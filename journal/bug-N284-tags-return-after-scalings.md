# N284: a removed tag returned to the old tasks after six scalings

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** While a canary awaited promotion, `tags` changed from `public` to `internal`. After six scalings, discovery listed the stable tasks as `public` again.

**Cause.** The fix of [N251](bug-N251-tags-alone-during-rollout.md) derives the change from adjacent versions, and the history had deleted the one before the change.

**Fix.** Among consecutive versions of one revision that are newer than the stable version, the history retains the first if the next has other tags.

**Test.** `StateViewsApiTest.changeOfTagsAloneOutlastsThePruningOfTheHistory` failed without the fix.

**Cost.** At most one more version for each such sequence. Several deleted changes count as their net difference. So, by the code, a tag that only the old tasks had,
and that was added and then removed again, still returns to them. So does a change whose whole release leaves the history.
