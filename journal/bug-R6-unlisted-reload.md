# R6: a slow reload was not listed in `cluster repairs`

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** A server reloaded its damaged state in 7 s, and the list of repairs stayed empty.

**Cause.** The report carried the sequence of the loaded snapshot, so the leader refused it as late. It was not repeated.

**Fix.** Version 0.3.0 already had it: `IncidentReporter` repeats each kind of incident under one key until it is recorded. The
tester's reproduction on real processes holds.

**Test.** `DamagedStateTest.reloadIncidentThatIsRefusedAsLateIsRecordedOnce` and
`incidentOfAnIsolatedServerIsRecordedAfterItsCommandHasTimedOut`.
