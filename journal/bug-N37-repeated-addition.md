# N37: a repeated `add-server --non-voter` removed the member

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** The command was repeated with its key while the non-voter was down, and removed it.

**Cause.** The repeat got the first result, so the command took the server for a new one that did not answer (O16).

**Fix.** With an explicit key, the command first reads the members, and removes no server that may have been one.

**Test.** `ClusterLifecycleTest.repeatedAdditionKeepsANonVoterThatIsDown`.
