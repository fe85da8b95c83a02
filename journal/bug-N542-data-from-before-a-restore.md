# N542: a server with data from before a restore never rejoined, and did not say why

**Found by** an independent tester of consensus and storage (a model), on the unreleased 0.3.0.

**Symptom.** A server of a restored cluster started with its former `data/`. It stayed out of service, and advised starting servers that were running. After a change of the members it rejoined instead, through a repair for a differing digest.

**Cause.** The files named only the server's id. A restored cluster uses the same ids, terms and indexes again.

**Fix.** The metadata records the server's incarnation, and a server of another incarnation refuses to start with it. The error names the remedy. The server deletes nothing, because the files may be newer than the backup.
`cluster recover --survivors` clears the record.

**Test.** `ForeignDataTest.filesOfAnotherIncarnationAreRefusedAndRemainUsable` failed without the fix. In the tester's script the server now exits with that error; the script's control still rejoins.

The fix broke `OperatorTest.addedServerStartsWithALogThatStillNamesThePreviousOwnerOfItsId`, which copied another server's whole disk to obtain its log. The test now gives the copy the added server's own incarnation.

**Limit.** Files whose metadata only 0.2.0 or 0.1.0 has written name no incarnation, and are not recognized.

**Cost.** One field in the metadata, which needs no write of its own. An operator who keeps `data/` while replacing the rest of a server's directory must now move it aside.
