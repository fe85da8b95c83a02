# N512: a zip from the JDK's `jar` was unpacked with corrupted names

**Found by** an independent tester of the workers (a model). `Zürich.csv` became `Z++rich.csv`, and the task started.

**Cause.** unzip 6.00 converts a name from a DOS code page, despite its UTF-8 flag, if the entry's host system is FAT and it has no extra field.

**Fix.** For such an archive, the cache also holds a copy in which those entries have the host system VFAT, and that copy is unpacked.

**Failed attempt.** The options `-U`, `-UU` and `-^` change nothing, and Debian 12's unzip has no `-O`.

**Second fix.** unzip lists a name with a tab differently than it writes it, so such a file kept its old content in a volume. Version 0.4.0 reads archives in Java, with
[the manifest of content hashes](artifact-manifest.md), and needs neither unzip nor the copy. `TaskFeaturesTest.zipMemberWithATabInItsNameIsUpdated` failed before.

**Test.** `TaskFeaturesTest.zipOfTheJdkKeepsNamesThatAreNotAscii` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Such an archive takes twice its size in the cache.
