# N630: a failed rollout keeps too many extra slots

**Found by** the simulator at `8ea7831e`, in the seeds 7112275 and 7317794. **Open; it was not examined, for lack of time, and not run on real processes.**

**Symptom.** A rollout failed without a revert, after a rebalance. One slot stayed empty, because the new version fitted nowhere. Two extra slots kept running, one of them with the failed version.

**Cause.** Unknown. It may be the checker's fault, and it is not known whether 0.2.0 has it.

**Test.** `RandomSeedsTest.failedRolloutKeepsNoNeedlessExtraSlot` replays the first, and is expected to fail. A change of the scheduler can make a seed take another path.

**Cost.** None, because nothing was changed.
