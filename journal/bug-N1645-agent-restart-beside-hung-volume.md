# N1645: an agent hung at its restart beside an unresponsive host volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** The new agent logged nothing and never connected, so the task of a job without a volume was lost.

**Cause.** It resolved the links of each host volume and exposed path before it attached to the supervisor, without a timeout.

**Fix.** `DetectionCache` keeps the results of an agent's lookups in `run/detections`. While a supervisor runs, the next agent uses the earlier result for a lookup that fails or takes more than 1 s.
Without a supervisor there is no task to protect, and the machine may have changed, so the file is emptied. An agent of 0.4.0 leaves no such file; a path then stands as it is written.

**Limit.** A worker that is not root still searches `/etc`, `/opt` and `/usr` for its own files without a timeout, since an old result could show a new file to tasks.

**Test.** `FailedDetectionTest.agentRestartsBesideAnUnresponsiveHostVolume` failed without the fix. The tester's script passes.

**Cost.** The first hung lookup delays the agent by 1 s, and each further one by 0.1 s.
