# I4: Compiled regexps exhausted the heap outside the state budget

**Found.** By an independent tester of inputs (a model). About 130 blocked jobs, each with 32 regexps of 82 `\pL`, ended
servers of 1 GiB.

**Cause.** Each pattern takes 290 kB. The cache was bounded by count, and `ClassMatcher` and each planner kept their own
references.

**Fix.** Only one cache refers to compiled patterns, and it is bounded at an estimated 32 MiB. A pattern is compiled
only once a value passes its prefilter. The caches of prefilters and of costly results, and each planner's filters, are
bounded in bytes too; large `in` lists had the same fault.

**Tests.** `PlannerMemoryTest` evaluates 500 such constraints in a heap of 96 MiB, and ran out of memory before. The
tester's reproduction on real processes passes now.

**Cost.** Beyond the bound, patterns are compiled again.
