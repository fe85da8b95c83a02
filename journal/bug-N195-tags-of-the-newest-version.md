# N195: discovery listed old tasks under a new version's tags

**Found by.** An independent tester of the clients (a model).

**Symptom.** While a canary with `tags: [v2]` awaited its promotion, the task of version 1 had the tag `v2`, and no longer `v1`.

**Cause.** Tags came from the job's newest version.

**Fix.** A task has the tags of the newest version with its revision, as it has that version's ports.

**Test.** `StateViewsApiTest.taskKeepsItsTagsUntilACanarysVersionReplacesIt`.

**Cost.** At first a change of `tags` alone no longer reached the old tasks: [N251](bug-N251-tags-alone-during-rollout.md).
