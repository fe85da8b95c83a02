# N114: an init command that waited for a template with `on_change: restart` waited for ever

**Found by** an independent tester of the workers (a model). `app` waited until its file listed `db`, and stayed `starting` after `db` was up.

**Cause.** The fix of [D6](bug-D6-template-during-init.md) did not cover the default `on_change`. The agent never wrote such a file, and the
restart waited for a rollout that needed this task.

**Fix.** Until the main command has started, the agent writes the file too. The task is still stale, because an earlier init command may have
read the old text. The supervisor retains the file with a content that equals no rendering, so the next agent finds the task stale as well.

**Test.** `FileUpdateTest.fileWhoseChangeRestartsTheJobIsUpdatedDuringAnInitCommand` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** The job restarts once after its rollout. A supervisor of 0.2.0 gets no such update.
