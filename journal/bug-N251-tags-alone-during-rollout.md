# N251: a change of `tags` alone missed the old tasks during a rollout

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** While a canary awaited promotion, the stable tasks kept a tag that a later submission had removed.

**Cause.** A regression of [N195](bug-N195-tags-of-the-newest-version.md): a task had only the tags of its own revision.

**Fix.** The tags that a version adds or removes without replacing tasks apply to the tasks of older revisions too.

**Test.** `StateViewsApiTest.taskKeepsItsTagsUntilACanarysVersionReplacesIt`.

**Cost.** At first the change was computed from the retained versions, and was lost with them: [N284](bug-N284-tags-return-after-scalings.md).
