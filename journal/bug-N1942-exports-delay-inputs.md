# N1942: many exported jobs delay other tasks' secrets

**Found by** an independent tester (a model), in one run: with 20,000 exported jobs and four proxy templates, a task with a secret started after 1 to 2 s in place of 0.1 to 0.4 s.

**Cause.** By reading: `ExportCache` sorted and compared every exported job of each listed namespace every 100 ms and for each rendering, and rendered all again every second.

**Fix.** It compares two states, and renders only the jobs that have changed. It renders all at most once a second, and only after a worker has changed.

**Cost.** None. A cluster whose tasks change constantly still renders all exports once a second.

**Test.** `ExportCacheTest.changeOfAnotherJobRebuildsNoList` failed before. The tester's run was not repeated.
