# N1953: a part of an upload that was answered `refused` was partly stored

**Found by** a tester (a model), on real processes. Two concurrent uploads exceeded the state budget together.

**Cause.** A part takes several commands, and a later one's refusal became that of the request.

**Fix.** After the first stored command, any failure has the outcome `unknown`, as for a batch, and says how many changes are stored. Deleting the upload instead would be an effect too, on its other parts.

**Cost.** The stored changes use the budget until the upload is deleted, as the CLI does at once, or expires.

**Test.** `ReleaseOutcomeTest.uploadThatIsStoredInPartHasAnUnknownOutcome` failed without the fix. The tester's reproduction now gets `unknown`, and stops there, because it expects `refused` as its precondition.
