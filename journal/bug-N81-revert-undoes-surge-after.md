# N81: an automatic revert undid a change of surge_after

**Found by** an independent tester of the scheduler's fixes (a model). The change was separate from the failed submission.

**Cause.** `AutomaticReverts` did not keep that field.

**Fix.** It does, unless the stable version has a volume. The `update` fields still return with the stable version, since they are
tuned for a version's tasks.

**Test.** `AutomaticRevertTest.laterChangeOfSurgeAfterIsKept` failed without the fix.
