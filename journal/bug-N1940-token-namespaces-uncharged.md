# N1940: a token's namespaces are not charged

**Found by** a model, by reading the charges. It was not shown on real processes.

**Cause.** A token was charged 512 bytes, although each login copies its rule's namespaces. 9,000 logins with 200 namespaces would take about 100 MB, for a charge of 4.6 MB.

**Fix.** A token is charged for its size and for each namespace.

**Cost.** A usual token is charged about 0.3 kB more.

**Test.** `StateBudgetTest.tokenIsChargedForItsNamespaces` failed before.
