# N2000: records of lost tasks took the state beyond its budget

**Found by** the [workload search](search-coverage.md), in 2 of 300 workloads.

**How it showed.** With a nearly full budget, 500 to 700 workers went silent. The charge rose over 1 MiB above the budget, where nothing that adds to it is admitted. It was not repeated on real processes.

**Cause.** A worker's record keeps its first 100 lost tasks, at 192 bytes each, and no admission had charged them. For 8,000 workers that is up to 146 MiB.

**Fix.** Like long failure texts, they get at most half of what is free. Charging them at a worker's admission would more than double its charge, for records that only views read.

**Cost.** With a nearly exhausted budget, a down worker lists fewer of its lost tasks.

**Test.** `LeaseExpiryTest.lostTasksDoNotExhaustTheStateBudget` failed before.
