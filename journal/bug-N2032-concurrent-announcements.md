# N2032: concurrent announcements exceeded the limit of open reports

**Found by** a model that tested the fix of [N1692](bug-N1692-unknown-worker-after-a-restore.md).

**How it showed.** During a hold, 180 anonymous announcements to three servers became 180 reports, although the limit is 64. The cluster keeps 500 incidents, so such reports displace others.

**Cause.** Only the server that received an announcement checked the limit and looked for a duplicate, in a state that lacked the reports in flight.

**Fix.** The leader repeats that check (`UnknownWorkers.isRedundant`). It costs one pass over the incidents for each report.

**Test.** `EpochTest.concurrentAnnouncementsAreRecordedOnceAndWithinTheLimit` failed before the fix. The rerun records 64 reports.
