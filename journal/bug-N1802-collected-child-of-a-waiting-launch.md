# N1802: a waiting launch ran although its upstream run had failed

- **Found by** a model that tested an aged cluster.
- **Symptom.** A launch with `overlap: wait` waited for over 24 hours. The failed upstream child of its time was collected, and the launch took a later child's success for it.
- **Cause.** A template is a `WAITER` of the upstream template only. A child is protected once a launched job has recorded it in `awaited_children`, which a waiting launch cannot.
- **Fix.** Before `FinishedJobs` deletes a scheduled child, `Templates.isNeededByLaunch` asks whether a waiting launch, or a job that has recorded no choice yet, will choose it.
  It uses the function that makes the choice. Keeping every child since the oldest waiting launch would be simpler, but has no bound.
- **Cost.** The collection of a scheduled child visits the waiters of its template. Each dependent template keeps at most one upstream child for each of its 1,000 waiting launches.
- **Test.** `DependencyTest.failedChildIsKeptUntilTheWaitingLaunchOfItsTimeHasReadIt`. Its first form passed without the fix, because the child was still the template's last one when it became due.
- **Rerun.** The case on real processes now holds.
