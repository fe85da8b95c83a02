# N1770: a process task read another namespace's host volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** A job without an image or a volume read and overwrote a file in a volume that was offered only to another namespace.

**Cause.** Such a task sees the machine's files, and all namespaces have one user id. The offer was checked only for a mount.

**Fix.** The sandbox hides each host volume that is not offered to the task's namespace, and the monitor hides it again if it is replaced.

- A volume such as `/`, `/sys` or `/etc/ssl:ro` for a monitoring job must not take the operating system from other namespaces. Root's system directories, and root's read-only volumes in them, stay.
- Hiding needs the path, and a volume that hangs must not block other jobs. That needed the fix of [N383](bug-N383-stalled-hidden-path.md).
- A volume that has become a link is not followed. Otherwise a task with an enclosing volume could hide `/usr` from the others.

**Test.** `SandboxTest.hostVolumeOfAnotherNamespaceIsHiddenAlsoAfterItsReplacement` failed without the fix, and `taskStartsBesideAnUnresponsiveVolumeOfAnotherNamespace` guards the second point. The tester's script passes.

**Cost.** One mount for each such volume. A job that read one by its path on the machine needs the offer, or `--expose-path`.
