# N605: an artifact's update destroyed a task's file whose name had been restored

**Found by** an independent tester of the workers (a model). A task edited an artifact's file and moved it away, a restart restored the name, and a link or a rename brought the task's file back to it. The next update left no copy.

**Cause.** A restored name counted as the artifact's own file with any ctime between the first unpacking and the restoration.

**Fix.** A restoration records its start and its files. Only a file with a ctime within the unpacking or the latest restoration is deleted. Another one goes to the backup, or stays if it is outside the volume.

**Test.** `TaskFeaturesTest.updateKeepsTheTasksFileAtARestoredPath` failed without the fix. The tester's reproduction on real processes passes, with a link and with a rename.

**Cost.** One more record. An unchanged file of an earlier restoration goes to the backup, where it replaces the previous file of its name.
