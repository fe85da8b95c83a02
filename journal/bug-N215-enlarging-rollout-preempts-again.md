# N215: a rollout that enlarges its tasks preempts more than its plan shows

**Open.** No fix has been attempted.

**Found by** a test of the fix of N127, and by an independent tester of the scheduler's fixes (a model), in 2 of 42 random submissions.
On a full worker, 30 tasks grow from 100m to 110m, one at a time. The plan shows 3 preemptions, which suffice. The rollout makes 5.

**Cause.** A hold covers only the slots that are empty now. The victims' job takes capacity that the rollout frees for a moment, and a
later step of the rollout preempts again. The preview replaces all slots at once, and places no task of another job.

**Possible fix.** Keep the freed capacity from jobs of lower priority while the rollout has larger tasks left to start. That idles
capacity for the whole rollout, and must end when the rollout waits for a promotion or fails.

**Test.** `JobPreviewTest.rolloutThatEnlargesTasksPreemptsAsManyAsItsPreview` is expected to fail.
