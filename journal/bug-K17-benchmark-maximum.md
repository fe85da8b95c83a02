# K17: The benchmark's maximum and checker gave wrong results, or none

**Found.** By a review of version 0.2.0's benchmark (a model).

**Symptom.** Four cases. A task that kept running through a quick scale-down and scale-up counted as a start of several seconds, and so did
a stopped job that had never fitted. The checker gave no result in four minutes when 2,000 jobs stayed blocked. It reported running tasks as missing after a scale-up
during a failed rollout. And it once reported four system tasks as starved by services.

**Cause and fix.** The first three were errors of the checker; [the benchmark's maximum](benchmark-maximum.md) has each cause, the options
and the two first versions that were wrong. The fourth was the scheduler's: later jobs took the capacity that a system job needed while it was
being placed ([capacity claims](capacity-claims.md)).

**Tests.** The benchmark's `StartLatencyTest` has each case beside the nearest history that must still count or fail. `CapacityClaimTest`.

**Cost.** Sampling once a second can miss capacity that was free for under 1.5 s, for a task that was superseded before it started.
