# N86: in a container, a check that times out can run its next command

**Found by** an independent tester of the fixes (a model), on real processes. **Open**, with no test and no attempt at a fix.

`probe || kill 1` ran its `kill` at the first timeout, and so ended the task. The same job keeps running without an image.
