# N284: a removed tag returned to the old tasks after six scalings

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** While a canary awaited promotion, `tags` changed from `public` to `internal`. After six scalings, discovery listed the stable tasks as `public` again.

**Cause.** The fix of [N251](bug-N251-tags-alone-during-rollout.md) derives the change from adjacent versions, and the history had deleted the one before the change.

**Fix.** From feature level 3 the job's record has the last such change of each tag, so discovery needs no adjacent versions.

**Incomplete attempt.** The first fix retained the version before the change. The tag still returned once that whole release had left the history.

**Test.** `StateViewsApiTest.changeOfTagsAloneOutlastsThePruningOfTheHistory` failed without the first fix, and
`EarlierVersionsApiTest.removalOfATagOutlastsTheReleaseInWhichItWasSubmitted` without the second.

**Cost.** One entry for each tag in which the change differs from an earlier revision in the history. The state budget charges for it. Below feature level 3,
the change does not reach the tasks of earlier revisions.
