# N27: a container's checks depended on the image's shell

**Found by** an independent tester of the first fix of W17 (a model). Checks and exec commands failed if `/bin/sh` was a dangling link, or
if `/bin` was an absolute link. dash dropped variables such as `app.port`.

**Cause.** That fix ran each command through the image's `/bin/sh`.

**Fix.** [W17](bug-W17-container-background-process.md) is now fixed outside the container, so commands run unwrapped.

**Test.** `ContainerTest.checkDoesNotDependOnTheShellOfTheImage` failed without the fix. The tester's reproduction on real processes passes.
`backgroundProcessWithholdsNoResultInAnImageWithoutAShell`, which the fix had removed, is back.

**Cost.** As for W17.
