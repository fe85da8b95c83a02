# N615: a job whose record was lost numbered its versions from 1 again

**Found by** the simulator, in 1 of 30,000 new seeds, with injected damage.

**Symptom.** Damage removed a job's record and left its six versions. The next submission became version 1, beside the old versions 2 to 6. Two submissions later it was deleted as the oldest, and a revert to it got 404.

**Cause.** The next number came from the record alone.

**Fix.** It also follows the newest retained version.

**Test.** `LostJobRecordTest` failed without the fix, and the seed passes with it. It was not run on real processes, which have no interface for such damage.

**Cost.** None measured: one more comparison for each submission.
