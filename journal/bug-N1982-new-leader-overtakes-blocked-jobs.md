# N1982: a new leader lets later jobs overtake blocked ones

**Open.** `BlockedOrderAfterElectionTest` and `FairnessCheckerTest.overtakingIsReportedAfterALeaderChange` have expected failures.

**Found by** `FairnessChecker`, changed to keep its blocked jobs over a change of leader (L27). It then failed 5 of 4,250 seeds, and `StarvationTest.earlyJobsOfEverySizeFinishWhileSmallOnesKeepArriving`.

**Cause.** The index of blocked jobs is in the leader's memory. A new leader fills it with one pass and one background search for each job, and places other tasks meanwhile. Capacity that becomes free in that time goes to whichever plan comes first.

| Option | Result |
|---|---|
| Release all blocked jobs in order through `HeldJobs`, as after a recovery's hold | Not built: every new job would wait for all their searches, after each election |
| Read the blocked jobs' ranks and specs at the start of a term. Until one has had its search, a worker on which it fits counts as having a pending offer. The first 64 are tested for each placement | Built, and not kept. In the directed test the blocked job still had no task once the leader was idle, which was not traced. The recovery scan may have been yielding, in which case a refusal must also queue the blocked job. It also visits every job in each election, which was not measured |

**The checker still forgets its blocked jobs at a change of leader,** because the strict one fails an existing test. Make it strict together with the fix: keep the jobs in `beginEntry`, and exempt them only from the count of entries until a wake-up.
