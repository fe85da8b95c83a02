# T7: a test of artifacts once got no output

**Found by** CI at `2922f814`, on a busy machine. **Probably fixed in 0.4.0 as N900.**

**Symptom.** In `TaskFeaturesTest.failedVersionLeavesTheFilesOfARemovedArtifact`, the last task, which adds a removed artifact again, printed nothing instead of the new file's content.
The test kept neither the task's report nor its standard error, so a failed start, a missing file and a lost log could not be told apart.

**Attempt.** The same five tasks ran 37 more times, as root and as an ordinary user, and gave the right output each time.

**Second attempt.** By the durations in CI's report, the test ended about 0.3 s early, which suggests a failed start rather than lost output. It also coincided with the supervisor's
periodic deletion of old directories and downloads. A reading of those two, of the copying of output and of the unpacking found no race. The five tasks then ran about 1,450 more times
as an ordinary user, on a machine with a load of 70 to 90, most of them while that deletion was triggered at least once a second. Each of the 7,255 tasks had the right result and output.
The test now shows the report and the standard error of a task that did not complete. No test shows the failure reliably.

**N900.** Another method of that class later failed in the same way, and its report named `mount`. An unpacking into a volume mounts every download of release 0.2.0 in the cache, and the tests leave some there.
No task uses these, so the periodic deletion could remove one between the listing and the mount. That fits both observations above, and the repeats would miss it if their cache had no such download. T7's own report is lost, so it is not proven.

**Fix.** `DownloadCache.Pin` keeps them until the mounts exist. An ordinary use would renew their age, and hold them for the task's whole life. `nofail` would leave an empty file, which would count as a download. I built neither.
With 300 such entries and six clients submitting jobs for 40 s on real processes, 5 of 65 starts failed before, and none of 67 afterwards. `DownloadCacheTest.downloadOfRelease020IsKeptOnlyWhileAnUnpackingIsPrepared` tests the pin.

**Cost.** A deletion that coincides with such a start skips these entries until its next run. In the run above, whose starts overlapped, none was deleted.
