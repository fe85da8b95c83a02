# N425: one task's unresponsive host volume left a replaced hidden file readable to other tasks

**Found by** an independent tester of the fixes to workers (a model), on real processes. A task without volumes still read a replaced `--hide-path` after 30 s,
while another job's host volume did not respond.

**Cause.** The check of a hidden path ended only when it had updated every command, and no other check of that path began before. An update resolved each host
volume of its command. It also reads the command's own mounts, which can block even if the machine's respond.

**Fix.** An update no longer resolves host volumes. A check ends once it has read the path, and each command has at most one update of a path in progress.
The next check takes over the updates that have not begun, so a blocked command holds only its own thread.

**Test.** `UnresponsiveMountTest.unresponsiveVolumeOfOneTaskLeavesNoHiddenFileVisibleToAnother` failed without the second change: the second replacement stayed visible.
`SandboxTest.unavailableHostVolumeDoesNotKeepAPathFromBeingHiddenAgain` covers the first. The tester's reproduction failed before, and passes on workers that are root and not root.

**Cost.** One thread for each blocked command and hidden path. While updates remain, each poll starts up to 8 more threads for a path, where 8 was the total.
