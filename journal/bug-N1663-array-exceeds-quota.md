# N1663: an array exceeded its quota for good

- **Found by** a model that tested batch work on real processes.
- **Symptom.** Under a quota of 4 cores, an array with one stopping task of 4 cores was changed to 8 tasks of 500m, and then to 15, 22 and 29. Each change passed, and 14.5 cores stayed in use.
- **Cause.** `JobUsage` charged an array the larger of its request and what it held. Starts then raised the usage without a check, and the next change passed as one that raises nothing.
- **Fix.** The usage bounds what the tasks can come to hold without another change, so no start raises it. For an array that is the smaller of two bounds, and at least what it holds:
  `parallelism` tasks plus what each live task holds beyond the new size; and the bound of a job without `parallelism`. `ExcessUsage` maintains both sums incrementally.
- **Options.** The first bound alone charges `parallelism` tasks for a lower `count`. The second alone refuses a scale-down at a full quota while surplus slots run.
  A quota check at each start would break the rule that a quota never delays a task.
- **Cost.** A change of an array's task size visits its slots once. A change to more, smaller tasks at a full quota gets 409 until the larger ones have exited, as without `parallelism`.
- **Tests.** `RandomQuotaTest`: one fixed case and 18 of its 40 seeds failed before the fix.
- **Rerun.** The case on real processes now holds.
