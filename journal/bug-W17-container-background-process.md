# W17: a background process withheld the result of a container's check or exec command

**Found by** an independent tester of the workers (a model). `sh -c 'sleep 600 & exit 3'` never returned.

**Cause.** `runc exec` copies the output through its own pipes, and waits for their end.

**Fix.** The supervisor reads the exit code from runc's debug log, which is on a tmpfs, and kills runc once it has copied the
command's output, as [N85](bug-N85-background-output-in-container.md) describes.

**Failed attempt.** The image's `/bin/sh` first replaced runc's pipes, which caused [N27](bug-N27-image-shell.md). `runc exec --detach`
would avoid the pipes, but gives no exit code.

**Test.** `ContainerTest.backgroundProcessWithholdsTheResultOfNoCheckOrExecCommand` failed without the fix. The tester's reproduction on
real processes passes.

**Cost.** A read of the log every 100 ms while a command runs. The log's format is that of runc 1.1.5; with one that lacks the entry, the
result would wait as before.
