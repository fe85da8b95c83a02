# N1420: a lagging server counted a wrong quota usage

**Symptom.** In a saturated `mixed-wave`, one follower logged `rebuilt a derived record of namespace:wave: its quota usage was stale`, three times in two runs. Until the scrubber found it, that server reported a wrong usage, and would have decided by it as leader.

**Cause.** A job's write skipped the namespace's usage if the job's totals stayed the same. But a task beyond the job's count adds to the usage, and one within it does not.
A follower that is behind [merges a job's writes](merged-replay.md), and then the end of one such task and the start of the other cancel in the totals.

**Fix.** The write compares each slot's usage instead of the totals. `JobWriterTest` failed before, with a usage that was one task too high or too low.
