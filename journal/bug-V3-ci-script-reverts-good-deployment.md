# V3: the manual's CI script reverted the last good deployment

**Found by** a tester (a model), on real processes. One misspelled field returned 30 jobs to the version before.

**Cause.** A refused apply printed no result, and `jq -e` of version 1.6 exits with 0 for empty input.

**Fix.** `apply --json` prints a result on every failure, also for an invalid command line: the status `refused` or `unknown`. So copies of the old script are safe. The manual's script compares the status in the shell.
The servers cannot protect a bare `apply || revert`: an apply with an invalid file never reaches them, and reverting a succeeded apply is the command's purpose.

**Cost.** Standard output is no longer empty after such a failure.

**Test.** `ApplyTest.failedApplyPrintsAResultThatIsNotHalted` failed without the fix. The tester's reproduction passes with the old script.
