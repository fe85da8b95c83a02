# N1601: a refused revert had halted the running apply (also N1722)

**Found by** two testers (models), on real processes, with a deleted secret, an unknown predecessor and a reused key.

**Cause.** The request committed a halt, and only then made its checks and claimed its key.

**Fix.** A revert is one command, which replaces the apply that it checked, also if that has advanced since. The leader corrects the counts in its first scan. See [the design](release-records.md).

**Cost.** Jobs that the apply changes between the check and the command are not checked for deleted secrets. A leader of 0.4.0 refuses to revert a running apply, so during the upgrade it must be halted first.

**Test.** `ReleaseApiTest.refusedRevertLeavesTheApplyUnfinished` and `ReleaseProgressTest.revertReplacesAnApplyThatHasAdvancedSinceItsCheck` failed without the fix. Both reproductions on real processes pass.
