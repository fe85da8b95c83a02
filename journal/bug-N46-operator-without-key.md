# N46: the simulator's operator repeated a change with another key

**Found by.** The simulator, with seed 30072542.

**How it showed.** Server 5 was removed, added again, and then was not a member.

**Cause.** The simulator, not the product. Each attempt of its operator got a new idempotency key. The first attempt of the
removal was delayed for 1.7 s and never answered, so the leader rightly decided it as a separate request. The CLI uses one key for
all attempts.

**Fix.** The simulated operator does the same.

**Test.** The seed. `RandomSeedsTest` has the same checks as before.
