# D6: templates were not updated during init commands

**Found by** two independent testers (models), also as W11. An init command that waited for a rendered file to list a service waited for
ever.

**Cause.** Updates were held until the main command's start.

**Fix.** They are written from the task's setup on. Only those after the last write before the main command cause a signal.

**Test.** `TaskFeaturesTest.templateIsUpdatedDuringAnInitCommandWithoutASignal` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** None.
