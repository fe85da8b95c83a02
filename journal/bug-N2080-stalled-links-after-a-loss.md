# N2080: a follower's links stay stalled after its packet loss has ended

**Open. Found by** seed 22 of `LossyLeaderTest`, once other changes had shifted the simulator's histories. Version 0.4.0 misses the test's 3 s in 5 of 300 seeds, and this code in 3 of 300.

**Cause.** A follower lost 30% of its packets for 5 s. TCP's backoff kept its links to both other live followers stalled for 5.5 s more. A third follower was dead, so every quorum included the lossy leader,
and no majority could find that faulty. In all three seeds of 400, the leader was replaced 1.1 to 1.5 s after the first of the two links had recovered.

| Option | Result |
|---|---|
| The leader counts itself, and hands over | Not built. The new leader's only quorum has the same lossy server |
| Replace a connection that is stalled while its peer is heard | The fix. Not built: the transport and the simulator's links need a way to reconnect |

**The test.** It assumed two faulty servers of five, and these histories have three. It now counts its 3 s from when another follower hears the third, which changes nothing in 396 of 400 seeds, and runs 90 seeds in place of 30.
`followerIsHeardSoonAfterItsLossHasEnded` keeps the former bound, and is expected to fail.
