# N581: a repeated `volume adopt ID` returned the slot to its outdated copy

**Found by** an independent tester of the workers (a model). With copies of a volume on two workers, each `tiller volume adopt ID` switched the slot to
the other one, and printed `adopted`.

**Cause.** Without `--worker`, the server selected the unclaimed copy. An adoption makes the slot's previous copy unclaimed.

**Fix.** Without `--worker`, a copy that the slot has adopted, and that is not missing, is selected first. The outcome is then `unchanged`, which the CLI
says. A 409 was rejected as the fix, because the selection precedes the lookup of the `Idempotency-Key`, so it would refuse the retry of an adoption that has applied.

**Test.** `VolumeApiTest.repeatedAdoptionKeepsTheAdoptedCopy` failed without the fix. On real processes, five adoptions alternated between the copies before
the fix. After it, only the first one and the one with `--worker` change the slot.

**Cost.** A second move of one volume needs `--worker`, unless the volume is listed as missing.

**Not changed.** The tester also saw `volume delete` remove only the link if a volume's directory is a symbolic link. Tiller creates no such link, and following it
would delete a directory outside the worker's own. The documentation now says so.

**Later.** [N608](bug-N608-second-move-is-not-adopted.md) replaced this preference with the 409.
