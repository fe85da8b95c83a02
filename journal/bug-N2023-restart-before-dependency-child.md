# N2023: `job restart --failed -l` ignored dependencies between templates

**Found by** an independent tester (a model), on real processes. 3 to 6 of 8 dependent children failed again at once.

**Cause.** The stages of [N1962](bug-N1962-restart-before-dependency.md) compared names. A child's `depends_on` names a template, while the selected job is that template's child.

**Fix.** A job also follows every selected child of a template that it depends on.

**Test.** `RealProcessTest.restartOfFailedChildrenBySelectorBeginsWithTheChildrenOfTheirDependencies` failed before.

**Rerun.** All children complete.
