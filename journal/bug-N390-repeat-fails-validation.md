# N390: the repeat of an applied write failed validation

**Found by.** A reading of the fix of [N221](bug-N221-refused-batch-item-applies.md) (by a model).

**Symptom.** On a real server, a job with `lease: 4m` was created, and the server restarted with `max_lease: 1m`. A repeat with the same key got 400, `refused`.
The repeat of a batch got 503, "repeat the request". A token that had lost the job's namespace had the same effect.

**Cause.** Validation preceded the lookup of the key, although its result depends on the server and the token.

**Fix.** A job that fails validation gets the result that is recorded under its key, if there is one.

**Test.** `RepeatedWriteApiTest.repeatThatNoLongerPassesValidationGetsTheFirstResult`.

**Cost.** An invalid job with a key waits for a read barrier, so without a quorum it gets 503 in place of 400.
