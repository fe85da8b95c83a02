# N100: one server's wall clock decided whether a token had expired

**Found by.** An independent tester of consensus and storage (a model).

**Symptom.** Through a follower whose clock was two hours behind, an expired token wrote jobs. With the clock two hours ahead, a valid token got 401.

**Cause.** The checks of API tokens and join tokens read the system's clock. Only the leader's decisions used the time that a majority confirms.

**Fix.** `ServerNode.readWallMillis` gives that time on every server. Both checks use it, and so does the validation of `expires_at`.

**Test.** `RevokedTokenTest.tokensExpireByTheClocksOfTheMajority`.

**Cost.** None. A clock that is less than 10 s wrong is still used as it is.
