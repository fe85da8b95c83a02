# K29: One team could take the whole state budget

**Found.** By a model that tested version 0.2.0. 6,600 idle jobs with files of 240 KB filled the budget, and other teams
could not scale or change a secret.

**Cause.** The budget had one limit for all namespaces.

**Fix.** While several namespaces exist, each may hold four times what remains free, or 16 times for a small change
(`BudgetShares`); see [byte-bounds.md](byte-bounds.md).

**Tests.** `StateBudgetTest.noNamespaceTakesTheLastOfTheBudget`. The tester's reproduction on real processes passes now.

**Cost.** One of several namespaces gets 80% to 94% of the budget.
