# R5: a recovering server deposed a healthy leader

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** A server that was started for `add-server` lost its packets for 1 s. The term of the three healthy voters rose
by 2.

**Cause.** After 300 ms without an answer that named a leader, its queries required a later term, and every receiver obeyed.

**Fix.** It requires a later term only once enough voters have answered that they have no leader. Silence changes nothing. The
check is the sender's, so it protects leaders of 0.2.0 too.

**Test.** `RecoveryTest.recoveringServerThatLosesItsAnswersDeposesNoLeader`.
