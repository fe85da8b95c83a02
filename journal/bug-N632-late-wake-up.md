# N632: a blocked job is not placed promptly

**Closed in 0.4.0** by [explicit rollouts](explicit-rollouts.md): a job requests workers for each revision separately; N870's seed was not replayed. The text below describes 0.3.0.

**Found by** the simulator at `8ea7831e`, in the seed 7001185. **Open; it was not run on real processes.**

**Symptom.** A blocked job fitted on a worker for more log entries than `FairnessChecker` allows, without being placed. The run ends there, so the length of the wait is unknown.

**Cause.** A system job had one empty slot that had returned to the stable version, and one for the new version, which fitted. A job requests workers for one version at a time, and `CanarySlots` alternates them every 1 to 32 s,
or not at all while the job awaits stopping tasks, as it did in this seed. Free capacity that fits only the other version wakes nothing. The checker is right. The fix is a request for each version.

**Test.** `HeldRolloutTest.newVersionStartsAtOnce` is expected to fail, and its neighbour shows the start after one period. They replace a test of the seed, which passed once other messages had changed.

**Cost.** None, because nothing was changed.

**The same cause in longer waits (N870).** In the seed 260 at `fe04cf0a`, a job with empty slots of two versions started a task only every 48 s, and missed the checker's 120 s. Its only worker was reserved for earlier jobs most of the time, as documented.
When one reservation ended at 75.4 s, the job was requesting workers for its other version, and started only at 81.5 s, when the versions alternated. The reservations and the alternation are unchanged since 0.3.0, and the leader ordered each stop for a failed health check at once.
