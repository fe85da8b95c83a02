# N91: a lossy leader stayed beside a dead follower and a stalled link

**Found by.** The simulator.

**How it showed.** One of five idle servers lost 30% of its packets for 5 s. Then another died, and the leader lost 15% of its inbound
packets. In 9 of 60 seeds the leader stayed for over 2 s, and for up to 21.5 s.

**Cause.** In the seed that was traced, TCP's backoff kept one link of the first follower stalled long after its loss had ended. The follower at its
other end then heard only two servers, so it compared the leader's loss with the leader's own. It also could not hear all members of a majority, and the election needs its pre-vote.

**Fix.** While a follower is silent, a server also compares the leader's loss with that of its own best link to a follower. And a server that
finds the leader slow joins the election once any peer reports that it has counted a majority. One false report thus gains no vote.
Neither part alone shortened the worst case to less than 20 s. With both, the longest of 120 seeds is 1.5 s.

**Test.** `LossyLeaderTest`.

On five real servers, with the same losses from `nftables`, the leader was replaced within 0.4 to 3.0 s before the fix (nine trials, of which eight took under 1 s), and within 0.4 to 0.7 s after it (ten).
The long stalls of the simulator did not occur there, so these trials show little.

**Cost.** None measured; the benchmarks were not run again. Beside a silent follower, a leader is compared with the best link, so a smaller loss can get it replaced.
