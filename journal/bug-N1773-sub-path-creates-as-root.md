# N1773: `sub_path` created directories where the task may not

**Found by** an independent tester (a model), on real processes.

**How it showed.** The start failed, but `root-only/marker/inner` existed afterwards, inside root's directory of mode 0700.

**Cause.** The right to search was checked after the creation, and the right to write never.

**Fix.** The path is resolved one component at a time, links included. Each directory is checked by its descriptor before it is searched or written. The checks now also accept the directory's group.

**Limit.** They read the mode, and no access control list.

**Test.** `VolumeSubPathTest.nothingIsCreatedWhereTheTaskMayNotWrite` failed without the fix. The tester's script passes.

**Cost.** A missing `sub_path` in a directory that the task may not write fails the start. It used to become an empty directory that the task could not write either.
