# N285: a main command read a hidden file that was replaced long before its start

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** A hidden file was replaced while an init command ran. The main command started 4 s later and printed the new content.

**Cause.** A gap in the fix of [L19](bug-L19-replaced-hidden-file.md). All sandboxes of a task are created at its start, but `HiddenPathMonitor` checked each only after its command had started.

**Fix.** The monitor also checks the sandboxes whose commands wait. For a container, it covers the path in the staged mount that runc will bind.
A command's start does not wait for the monitor, so L19's window of one poll after a replacement remains.

**Test.** `SandboxTest.fileReplacedDuringAnInitCommandIsHiddenFromTheMainCommand` failed without the fix, for host commands and containers.

**Cost.** One more check of the hidden paths for each command that waits, and a `mount` for each after a replacement.
