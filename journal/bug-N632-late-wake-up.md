# N632: a blocked job is not placed promptly

**Found by** the simulator at `8ea7831e`, in the seed 7001185. **Open; it was not examined, for lack of time, and not run on real processes.**

**Symptom.** A blocked job fitted on a worker for more log entries than `FairnessChecker` allows, without being placed. The run ends there, so the length of the wait is unknown.

**Cause.** Unknown. It may be the checker's fault, and it is not known whether 0.2.0 has it.

**Test.** `RandomSeedsTest.blockedJobStartsOnceItFits` replays it, and is expected to fail. A change of the scheduler can make a seed take another path.

**Cost.** None, because nothing was changed.
