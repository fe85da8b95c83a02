# N36: a repeated `remove-server` undid a later addition

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** The leader removed itself, and was added again. A repeat of the removal with its key removed it a second time.

**Cause.** The receiving server records the success after the change. It cannot if it has removed itself, or has crashed.

**Fix.** Each addition and removal is in the audit log before it is made. One without a recorded success gets 409, with the
outcome `unknown`, if the latest request for that server is the opposite one.

**Test.** `WriteOrderApiTest.repeatedRemovalOfItsFirstReceiverDoesNotUndoALaterAddition`. Its first version, which did not restart
the removed server, passed without the fix.

**Cost.** Such a repeat has no effect, but does not get the first result. Each change needs one more read barrier.
