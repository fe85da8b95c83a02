# N1751: many kinds of devices slow every apply

**Found by** an independent tester (a model), on real processes. With 3,000 jobs of 16 kinds each, a purge of 1,000 held other namespaces' writes for 14 s.

**Cause.** A namespace's usage had one sorted map of all its kinds, which each change of a job rebuilt twice. The check of a quota, the join of partitions and the check of a release rebuilt it too.

**Fix.** The sums are persistent maps (`CountTotals`), in which a change costs only its own kinds. Quotas read only the kinds that they limit. A limit on the number of kinds would have left stored states slow.

**Cost.** None that was measured. Reading a namespace still lists all its kinds.

**Test.** `NamespaceTableTest.changeOfAJobCopiesNoOtherKindOfDevice` failed before. My first test counted operations and passed without the fix, because the counter skips the `model` package.

**Rerun.** The purge takes under a second, and other writes wait at most 0.1 s.
