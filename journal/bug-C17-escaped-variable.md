# C17: `$${NAME}` was not unescaped unless NAME was defined

**Found by** independent testers of the clients and, as I6, of inputs (models). The task got `$${level}`.

**Cause.** The expansion returned early for an undefined variable.

**Fix.** It tests for the escape first.

**Test.** `TaskEnvironmentTest.onlyDefinedVariablesAreExpandedAndOnlyOnce` asserted the wrong result. Corrected, it failed without the fix.
Both reproductions on real processes pass.

**Cost.** A command that relied on the second `$` must write `$$${NAME}`.
