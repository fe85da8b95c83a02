# N1801: jobs that ran again counted toward the 30,000 finished jobs

**Found by** a model that stopped and resubmitted 30,000 jobs under one leader. Another stopped job was then deleted after 15 s instead of 24 hours.

**Cause.** The leader's list of finished jobs dropped a job only when it was purged or collected.

**Fix.** Each pass over a job that is not finished removes it from the list. A job that runs again still counts until its pass, which its command queues.

**Cost.** One lookup for each pass.

**Test.** `BatchTest.jobsThatRunAgainDoNotCountAsFinished`. The rerun on real processes holds.
