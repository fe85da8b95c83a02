# L15: A preemption above the size of an entry quarantined its job

**Found.** By a model that read the project's documents for admitted limits. An existing test showed it, with 3,000
victims and a decision of 4.8 MB.

**Cause.** All victims of one task were stopped in one step.

**Fix.** A step stops or expedites at most 256 tasks. Later steps continue while the worker is held for the job. A new
leader searches again once the stopped victims have exited.

**Tests.** `EntrySizeTest.preemptionThatExceedsAnEntryIsSplit`, with and without a change of leader. It was not run on
real processes.
