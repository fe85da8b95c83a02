# K3: a majority that was declared lost served again

**Found by.** An independent check of version 0.2.0 on real processes (a model).

**How it showed.** After `--survivors 4,5`, servers 1 to 3 returned and acknowledged writes. A restarted agent followed them, and
ran a slot twice.

**Cause.** A server stopped only on the word of a majority, and an agent forgot its history.

**Fix.** A starting server probes the members' epochs, and an agent stores its history; see [the rules](former-majority.md). The
reproduction on real processes holds.

**Test.** `EpochProbeTest`, `EpochProbeModelTest`, and
`RecoveryScheduleTest.formerMajorityThatStartsTogetherWithTheSurvivorsRefuses`.

**Cost.** Without answers from all members, the first election waits for 1 s.
