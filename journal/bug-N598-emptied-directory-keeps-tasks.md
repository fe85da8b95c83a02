# N598: the manual's steps for an emptied data directory ran a slot twice

**Found by** an independent tester (a model) of the fix of [N482](bug-N482-earlier-key-resolves-unknown-worker.md), on real processes, before the release.

**Cause.** The manual said that the old tasks of a worker with a new supervisor have ended, and advised `worker remove --force`. But a supervisor survives the deletion of its directory, with its tasks.

**Fix.** The manual requires a reboot first. No server can check an operator's statement that a machine is off.

**Test.** None, since only the text changed. The tester's control, which ends the old supervisor, has one copy.

**Cost.** A reboot of such a machine.
