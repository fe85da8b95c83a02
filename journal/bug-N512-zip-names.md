# N512: a zip from the JDK's `jar` was unpacked with corrupted names

**Found by** an independent tester of the workers (a model). `Zürich.csv` became `Z++rich.csv`, and the task started.

**Cause.** unzip 6.00 converts a name from a DOS code page, despite its UTF-8 flag, if the entry's host system is FAT and it has no extra field.

**Fix.** For such an archive, the cache also holds a copy in which those entries have the host system VFAT, and that copy is unpacked.

**Failed attempt.** The options `-U`, `-UU` and `-^` change nothing, and Debian 12's unzip has no `-O`.

**Unchanged.** A warning of unzip, as for backslashes or absolute names, fails the start with that message. unzip lists a name with a tab differently than it
writes it, so the tester saw such a file keep its old content in a volume. `TaskFeaturesTest.zipMemberWithATabInItsNameIsUpdated` shows that, and is expected to fail.

**Test.** `TaskFeaturesTest.zipOfTheJdkKeepsNamesThatAreNotAscii` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Such an archive takes twice its size in the cache.
