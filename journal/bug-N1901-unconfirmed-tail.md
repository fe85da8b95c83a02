# N1901: a replay can drop the last acknowledged entries (open)

**Found by** a model that reasoned about the fix of [N1606](bug-N1606-replay-drops-acknowledged-entries.md). No such defect is known; the test injects one.

**How it shows.** Every server that applied an entry crashes before another entry confirms it, and the replay then fails a check of that entry. The cluster drops it, reports that, and begins a hold.

**Cause.** The log of that case equals the log after a damaged leader's entry that everyone rejected, which must not apply.

**Attempt.** With three voters, an entry that differs only in its resulting digest now applies, and so does one that a running peer has. The rest needs a second commit before each acknowledgement;
[the design](confirmed-entries.md#the-unconfirmed-tail) has the options.

**Test.** `ReplayDisagreementTest.unconfirmedTailSurvivesAnyDisagreement` is expected to fail.
