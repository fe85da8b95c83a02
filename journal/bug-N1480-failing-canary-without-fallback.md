# N1480: a system job ran more canaries than `canary`

**Found by** `RandomRolloutTest`, in 2 of 2,500 seeds of an experiment that disabled the old version in every rollout, to test the fix of [N455](bug-N455-quarantine-beside-canary.md).

**Symptom.** A system job's first version fitted nowhere, and its correction with `canary: 1` kept failing. Two workers then ran the unpromoted version.

**Cause.** A system job's failing slot does not count as a canary, because it returns to the old version and another worker is tried. If the old version may not start, the slot did not return, and still did not count.

**Fix.** It then counts.

**Not chosen.** Leaving the slot empty would allow a second worker's trial, but a restored slot starts the old version after the promotion, which may be one that quarantined the job.

**Test.** `CanaryTest.failingSystemCanaryWithoutAFallbackLetsNoFurtherOneStart` failed without the fix.

**Cost.** In such a rollout, a broken worker that gets the canary fails the rollout at its deadline.
