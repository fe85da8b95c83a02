# N93: after a hold, jobs were not placed by rank

**Found by** an independent tester of the fixes (a model). `FairnessChecker` had been given an exemption for the jobs that a hold
blocks.

**Cause.** The end of the hold made every job dirty, in the order of a hash table. A job that began to wait during the hold also had no
stored waiting time.

**Fix.** The hold's reason is stored with that time. `HeldJobs` releases the jobs by rank, each once the previous one is placed or
blocked, or after 10 s. A new leader finds them by their reason. Offering the workers to them like freed capacity was rejected: offers
ignore `spread`, and would fragment a restored cluster.

**Test.** `EpochTest.jobsStartInTheOrderOfTheirRanksAfterAHold` failed without the fix. `FairnessChecker` now requires that no job
overtakes a held one. Its limit of three entries still applies only after a job's first search, since a planner's answer can take
longer. On real processes, the right 3 of 2,000 jobs started after a forced recovery.

**Cost.** The jobs are planned one at a time: those 2,000 took 2.5 s, with the start of the CLI. Later jobs wait meanwhile.
