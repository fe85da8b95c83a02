# N85: in a container, a command's background process dies at its first output

**Found by** an independent tester of the fixes (a model), on real processes. **Open**, with no test and no attempt at a fix.

An exec command exited with 0, and its background process died when it wrote. A check that exits with 0 and leaves such a process never passed. The same jobs work without an image, and before the fix of N27.
