# N2081: a test counted an election in the wrong phase

**Found by** seed 668 of `MinorityLatencyTest`, once other changes had shifted its history. It reported an election after the faults had ended.

**Cause.** The leader became lossy, and a follower's replica thread stopped, at the same instant. That follower won the election 0.1 s later, and was replaced after 0.3 s more. Two elections are within the test's bound.
But the simulator counted a leader when its replica thread learned of it, which was 2 s later.

| Attempt | Result |
|---|---|
| Tell the replica of no leadership that has ended | Committed in 88d2e6ba, and withdrawn: an independent review (by a model) showed that it hid the election from every check |
| Rank a follower last once its thread has stalled for 80 ms | It still won: no report showed the stall yet |
| The same at 40 ms | It still won, and healthy followers changed their ranks |

**Fix.** The test also reads each log's status, as that review proposed, so it counts an election when it happens. Its bounds are unchanged.

**Open.** Of 400 seeds with a lossy leader, seed 5273, beside a follower with a slow processor, has an election after the faults. That is not traced; 0.4.0 misses a bound in one of the first 300.
