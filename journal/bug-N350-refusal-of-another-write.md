# N350: a write failed with the 404 of another job's write

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** A queued scale of the existing job `web` failed with 404, "job=other does not exist".

**Cause.** A call that is never sent reports its flow's last failure. A refused call cancels its other attempt, and that attempt's failure stored the call's own refusal there.

**Fix.** Only the failure of a server or a connection, or a 429, becomes the flow's.

**Test.** `DispatcherTest.writeThatIsNeverSentDoesNotReportAnotherWritesRefusal`. The tester's reproduction passes.

**Cost.** None measured: it changes only which error is reported.
