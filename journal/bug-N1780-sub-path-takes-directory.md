# N1780: `sub_path` gave a task another directory

**Found by** an independent tester (a model), on real processes.

**How it showed.** A running task replaced a new `sub_path` directory with a link to root's directory, which then passed to the task user.

**Cause.** Root created the directory, opened it again by name, and set the owner and mode of whatever that gave.

**Fix.** Nothing is changed after the creation. A thread with the parent's owner as its file system ids, and a umask of its own, calls `mkdirat` with the parent's mode.
Opening without links would not have been enough, since a task can also rename another directory to that name.

**Test.** `VolumeSubPathTest.directoryThatReplacesANewOneKeepsItsOwner` failed without the fix. Its first version passed on the old code, because it removed the link again too soon. The tester's script passes.

**Cost.** One short thread for each new directory.
