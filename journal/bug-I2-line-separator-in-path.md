# I2: U+2028 in a path defeated the check for `..`

**Found by** an independent tester of inputs (a model). A deploy token made the root supervisor create a directory outside its data
directory, and mount a volume on `/usr/share`.

**Cause.** Paths were checked with regexps, whose `.` matches no line separator. The worker trusted them.

**Fix.** `TaskPaths` checks the components of a path. Servers use it for files, artifacts, volumes and the file name of a URL. The worker
checks again, so a stored job with such a path fails to start. The new test found a relative: `$` also matches before a final line
separator, so the removal of a trailing slash changed such a path.

**Test.** `JobPathsTest` and `SandboxTest.storedPathThatLeavesTheTaskDirectoryIsRefused` failed without the fix. The tester's reproduction
on real processes passes.

**Cost.** A worker of release 0.2.0 still runs such a job if it is already stored.
