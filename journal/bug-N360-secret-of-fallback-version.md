# N360: a secret of the fallback version could be deleted without force

**Found by** a reading of the code, and as N353 by an independent tester of the API (a model), whose script passes with the fix.

**Cause.** Without a stable version, the slots outside the canaries start the fallback version. The search for a secret's users examined only the
current and the stable version. So did the search for a volume's missing directories.

**Fix.** Both use `JobState.findStableOrFallbackVersion`, as the reconciler does.

**Test.** `EarlierVersionsApiTest.secretOfTheFallbackVersionIsDeletedOnlyByForce` failed without the fix. So does
`VolumeIdentityTest.volumeStaysMissingWhileTheFallbackVersionMountsTheMissingDirectory`.

**Cost.** None measured: it is one more search of the job's history.
