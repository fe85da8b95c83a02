# N6: the upgrade reset a task's data to the artifact's seed

**Found by** an independent tester of upgrades and volumes (a model). Files that a task had written with `sed -i` or `mv` under 0.2.0 held
the artifact's content after the upgrade.

**Cause.** Release 0.2.0 kept no record of what it unpacked. The fix of K20 guessed that from modification and birth times, which a rename
defeats.

**Fix.** A file without a record is replaced only if it equals the same file of another download in the cache of 0.2.0. A relative lost data
at the artifact's next change: files that the task had changed before the first record counted as unchanged, and were deleted. The record
now lists them.

**Test.** `TaskFeaturesTest.volumeWithoutARecordKeepsWhatTheTaskRenamedOrMoved` failed without the fix. The tester's reproduction on real
processes passes. Two older tests of volumes without a record now also put the earlier download in the cache; their assertions are the same.

**Cost.** If the cache no longer has the earlier download, a file that 0.2.0 left outdated stays until the artifact next changes.
