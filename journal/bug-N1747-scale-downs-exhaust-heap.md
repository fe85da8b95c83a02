# N1747 = N1627: scale-downs take the state to several times its budget

**Found by** two independent testers (models), on real processes. Jobs with 100 kB of tags filled 75% of the budget. Each round of scale-downs added that
charge again, until both followers exited with OutOfMemoryError, also at every restart.

**Cause.** Stops and scale-downs were exempt from the budget by their kind, on the assumption that their version shares everything large. It shared only the
task and the placement, so a server that parsed the entry kept up to six copies of the tags, labels, export and other lists.

**Fix.** A job's versions hold each value of a variable-size field once (`SpecPart`), in the heap, in the charge and, from feature level 5, in snapshots. A job is charged
for the rest of a full history from its admission. So those commands add nothing, and the exemptions are gone. [The design](state-budget.md#no-exemptions) has the options.

**Cost.** A small job is charged 3.0 kB in place of 2.1, and one with six versions less than before. Snapshots at feature level 5 have the formats 7 and 8.

**Test.** `RandomBudgetTest` decides random commands at an ample, a full and an exceeded budget. It checks the growth, that reductions pass, and that the charge covers the strings
and the snapshot. All its 10 seeds failed before. `StateBudgetTest.everyStringOfASpecIsChargedOnceForAllVersions` walks the schema, so a new field cannot be forgotten.
The budget in `ReleaseTest.uploadBeyondTheStateBudgetIsRefused` rose from 50 to 80 kB, so that its 20 jobs still pass singly and fail together.

**Rerun.** Both scripts hold; five rounds leave the charge at 77%. Three servers that 0.4.0 had taken to 617 of 122 MiB started on this version with 106 MiB.
With heaps for a budget of 58 MiB they started too, refused a new job, and accepted a scale-down, a stop and 400 purges.
