# N2021: jobs that fit on no worker slow the queue for a counted resource (open)

**Found by** an independent tester (a model), on real processes. Behind 10,000 such jobs, 10 jobs of 0.2 s completed on one seat in 25 s, in place of 116; on 0.4.0 none did.
With 10 seats it was 90 of 1,250. The server wrote 2 MB a second. Other jobs and writes were not delayed.

**Cause.** When the last free unit is taken, each earlier job that lacks a worker begins to wait for units instead, and withdraws its request. When a unit is freed, they get it one after another, each for a pass and a search.

**Why it is open.** A job that kept its request would cost nothing, but could then reserve a worker or preempt tasks while it has no units. So reservations and preemption would have to ask the queue first.
That design was considered, and not built.

**Test.** `CountedResourceWorkTest.workDoesNotGrowWithTheJobsThatFitOnNoWorker` is expected to fail.
