# N1100, N1101: the leader exited while it replaced lost tasks

**Found by** a review of changed tests. `SilentWorkerTest.jobsOfTheFirstSecondAfterTheLossStartWithinFiveSeconds` had been given 6 s more before its fault.
With its former timing it did not miss its bound, as we expected, but threw `NoSuchElementException` in `WorkQueue.isEligible`.
The same exception ended 3 of about 800 random seeds, and two leaders in one run of 240 s on real processes.

**Cause.** Two changes were each right alone. One made `WorkQueue` count the priorities of its items, so that replacements start in order.
The other returned a partitioned round's leftover plans with `returnItem`, which repeated a part of `addItem`, without that count.
If no other item had a priority, the next poll read the maximum of an empty set. Otherwise the plan could wait behind a lower priority, or remove another item's count.

**Fix.** Both methods share the counting and the choice of the subject. Treating an empty set as "eligible" was not tried: it would hide the exception and keep the wrong order.

**Tests.** Both cases of `WorkQueueTest` threw before. The fix was not run on real processes.

**N1101, open.** With the fix, the former timing fails as expected: five jobs start later than 5 s, because no server clears a loss in its first 11.2 s ([promises](lease-promises.md)).
No attempt was made to shorten that. `SilentWorkerTest.jobsStartWithinFiveSecondsOfALossSoonAfterTheServersStart` keeps the former timing, and is expected to fail.
