# H7: a batch that reused an exec's key was partly applied

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** Its first item failed, and the others applied.

**Cause.** An exec or a membership change recorded its key only as item 1, and a batch checks item 0.

**Fix.** They now begin as a batch does. Moving the audit record to item 0 would have let `Tiller-After` name a change that is only requested.

**Tests.** `RepeatedWriteApiTest.batchThatReusesTheKeyOfAnExecChangesNothing`.

**Cost.** One more commit for each of these requests that has a key.
