# N327: a successful `remove-server` of the leader said "is not a member"

**Found by** an independent tester of the operator's tools (a model). The outcome was `unchanged` in 4 of 8 removals of the leader.

**Cause.** The command reached the next leader too. That one has no record of its predecessor's results, and found nothing to change.
An addition had the same fault across an election.

**Fix.** The record of the request lists the members at that time. A later leader that finds nothing to change compares with that list.

**Test.** `LateCommandTest.repeatOnTheNextLeaderReportsTheChangeOfTheFirstAttempt` failed without the fix.

**Cost.** The members' ids in the record. Two concurrent requests for the same change can both report it if the leader changes meanwhile.
Below feature level 3 the outcome can still be `unchanged`.
