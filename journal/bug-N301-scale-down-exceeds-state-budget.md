# N301: a scale-down of a failed batch job took the state beyond its budget

**Found by** an independent tester (a model), on real processes. Six batch jobs of 25,000 tasks had failed because their dependency was
stopped. A scaling to 24,999 resumed each, and they held 67.2 MB of a budget of 16.8 MB.

**Cause.** A finished job was charged only for its slot records, and a job that never started has none. A scale-down is exempt from
admission, although it can resume such a job.

**Fix.** A finished job is charged for its `count`, like an active one, until it is stopped or removed. Refusing the scale-down instead
would have broken the promise that scale-downs always pass.

**Test.** `StateBudgetTest.scaleDownOfAJobWhoseDependencyHadFailedStaysWithinTheBudget` failed without the fix.

**Cost.** A job that has failed for its dependency frees no budget by that. Other finished jobs had a record, and so a charge, for each
slot already.
