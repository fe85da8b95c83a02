# N481: one `worker remove --force` declared two machines off

**Found by** an independent tester (a model) of the fix of [N411](bug-N411-stopped-agent-releases-hold.md), before the release. A machine died with a task, and another took its name in the entries
that a forced recovery lost. The operator removed the dead one with `--force`. `release-hold` was then accepted before the live one had joined, and its slot ran twice for 4 to 10 s.

**Cause.** The command removed the member, and also declared the unknown worker of that name off.

**Fix.** It declares an unknown worker off only if the name has no member. The manual and the error of `release-hold` now free the name with `worker revoke`.

**Test.** `EpochTest.forcedRemovalOfAMemberDoesNotDeclareItsUnknownSuccessorOff` failed without the fix.

**Cost.** If both machines are off, the operator runs the command twice.
