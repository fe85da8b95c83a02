# N885: a last attempt waited up to 10 s for a worker that was free (fixed)

**Found by** the simulator, in the seed 9013150 at `99868cc2`. Five slots with `distinct_hosts` took turns on one worker, and had not used up their attempts after 120 s.

**Wrong guess.** The tasks failed their health checks, so we suspected the new pacing of those restarts. It did delay some stops by 3 s. But the larger gaps were between a task's end and the next start, and release 0.3.0 has them too:
four slots whose tasks exit after 0.8 s started their last attempts 0.9, 3.3, 6.6 and 9.9 s apart, in both versions.

**Cause.** A last attempt avoids the worker on which it has failed, unless the search finds no other in sight. The search gave up that exclusion only for a worker that lacked nothing but capacity.
One that `distinct_hosts` or a static port excluded as well stayed excluded, so the end of its task did not wake the job, which waited for its periodic search.

**Fix.** `WorkerSurvey` treats such a worker like a full one. It still does not count as a host when the search decides whether to use faulty workers, because its task may never end.

**Test.** `LastAttemptTest` failed for `distinct_hosts` without the fix, and passed for a full worker. The static port has no test, and nothing was run on real processes.

**Cost.** If that worker becomes free before another, the last attempt starts there at once. Before, another worker had up to 10 s to become free.
