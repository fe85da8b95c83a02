# N190: a repeated batch applied a failed item over a later one of the same job

**Found by.** A reading of the code by an independent tester of the clients (a model).

**Symptom.** A batch had two definitions of one job, and the first one's registry was unavailable. A repeat with the same key applied the first over the second.

**Cause.** An item that fails before it is submitted had no record under its key.

**Fix.** The failed item's key is used up before the next item of its job. At first only such items were recorded, which left [N221](bug-N221-refused-batch-item-applies.md). A repeat of that item gets 409.

**Test.** `RegistryOutageApiTest.repeatedBatchDoesNotApplyAFailedItemAfterALaterOneOfItsJob`.

**Cost.** One more command for such an item.
