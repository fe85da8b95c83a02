# I13: one costly template kept all tasks with secrets from starting

**Found by** an independent tester of job inputs (a model). Another namespace's task was still starting after 120 s.

**Cause.** A server has one thread for inputs. The limit of steps applied to each file, and did not bound a step: the library splits a dotted name at each use.

**A fix that was not enough.** One budget for all of a task's files passed the tester's reproduction. One name could still be as long as the file, and
lookups of empty values were charged only at the next list.

**Fix.** A tag has at most 256 characters, and a port's at most 38, which no valid name exceeds. Every section charges the preceding lookups, and an empty value is a step.

**Test.** `FileTemplateTest.everyStepHasABoundedCost`, which failed without the fix.

**Cost.** None for a valid template.
