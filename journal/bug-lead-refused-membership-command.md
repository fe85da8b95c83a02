# A refused membership command applied later

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0, by reading the code.

**How it showed.** In the simulator, an addition was refused with a conflict. The conflict was resolved, a delayed copy of the
command arrived, and the server was added.

**Cause.** The leader did not record refusals, so that a client could repeat its key.

**Fix.** It records them by request id, which the copies share and a client's repeat does not.

**Test.** `RefusedMembershipCommandTest`.
