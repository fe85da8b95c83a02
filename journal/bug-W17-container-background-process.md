# W17: a background process withheld the result of a container's check or exec command

**Found by** an independent tester of the workers (a model). `sh -c 'sleep 600 & exit 3'` never returned.

**Cause.** `runc exec` copies the output through its own pipes, and waits for their end.

**Fix.** The image's `/bin/sh` replaces those pipes with the supervisor's, and then becomes the command.

**Open** for an image without `/bin/sh`; `backgroundProcessWithholdsNoResultInAnImageWithoutAShell` is expected to fail. `runc exec
--detach` would avoid the pipes, but gives no exit code.

**Test.** `ContainerTest.backgroundProcessWithholdsTheResultOfNoCheckOrExecCommand` failed without the fix. The tester's reproduction on
real processes passes.

**Cost.** Checks and exec commands pass through the image's shell, which sets `PWD` and may drop variables whose names are not identifiers.
