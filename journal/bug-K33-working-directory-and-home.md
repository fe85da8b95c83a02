# K33: an image's `WorkingDir: /` and `HOME` were ignored

**Found by** an independent check of release 0.2.0 (a model). An image with the command `./app` did not find it.

**Cause.** umoci's runtime configuration has `/` for a missing working directory, and replaces `HOME`.

**Fix.** Both come from the image's own configuration.

**Test.** `ContainerTest.workingDirectoryAndHomeComeFromTheImage` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** A job whose image sets `/` no longer starts in `/task`.
