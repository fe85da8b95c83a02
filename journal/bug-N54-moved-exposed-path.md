# N54: a moved exposed path failed unrelated starts

**Found by** an independent tester of the fixes to sandboxes (a model). After it was replaced with a link, no task without an image started.

**Cause.** The check for links from D13's fix failed the task.

**Fix.** The path is left out, and the supervisor logs that.

**Test.** `SandboxTest.hostVolumeThatBecameALinkIsNotMounted` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Tasks lack the path until the agent restarts.
