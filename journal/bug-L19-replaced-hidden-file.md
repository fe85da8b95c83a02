# L19: a hidden file becomes visible once it is replaced

**Found by** the project's own documentation. A test confirms it: a running task reads the new content.

**Cause.** The kernel detaches the mounts of other namespaces from a file that is deleted or replaced. A path that does not exist at the
task's start has no mount at all.

**Fix.** Partial. The supervisor polls the hidden paths every 250 ms, and covers a new or replaced one again in each running command. That leaves out what a
non-root worker hides because its user owns it.

**Open.** A task that reads before the next poll sees the content. No mount can close that window: the new file is visible under its temporary name even
before the rename, in a directory that tasks must see. Hiding the file's directory avoids it.

**Failed attempts.** I covered the file's directory with an overlay whose top layer held an empty file of that name. The replaced file
stayed hidden. But a replaced sibling kept its old content, an added one stayed absent, and a mount below the directory disappeared. For a
file in `/etc`, that would freeze `resolv.conf`. Hiding the whole directory instead would remove `/etc` from every task.
[A later entry](hidden-path-covers.md) considers Landlock, fanotify and inotify, and describes the present covers.

**Test.** `SandboxTest.replacedHiddenPathsAreHiddenAgain` failed without the fix. `hiddenFileStaysHiddenWhenItIsReplaced` pauses the supervisor, and is expected to fail.

**Cost.** A thread, a `stat` of each hidden path four times a second while tasks run, and a `mount` for each running command after a replacement.
