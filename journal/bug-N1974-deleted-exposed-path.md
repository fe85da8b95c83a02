# N1974: a deleted exposed path failed every start

**Found by** an independent tester (a model), on real processes.

**How it showed.** `--expose-path` named a link to a release, whose directory a deployment deleted. Every task without an image ended as `start_failed`.

**Cause.** The check that was to skip a path with a new link threw for an absent one.

**Fix.** An absent path is skipped too. One that does not respond is treated like an [unresponsive hidden path](bug-N383-stalled-hidden-path.md). An agent that restarts beside its supervisor
no longer exits for a host volume or exposed path that its predecessor had found.

**Test.** `SandboxTest.absentExposedPathKeepsNoTaskFromStarting` failed without the fix. The tester's script passes.

**Cost.** None. The link's new target is exposed from the agent's next start.
