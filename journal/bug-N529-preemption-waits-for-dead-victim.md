# N529: preemption waited for the lease of a task that had died with its worker

**Found by** an independent tester of the scheduler (a model). A worker crashed and returned. A job of priority 900 chose its dead task, with `lease: 2m`, as the victim, and started after 113 s, although another worker had a live victim.

**Cause.** The search and the hold treated the task like a live one. No agent can report the exit of an earlier incarnation's task, so only the end of its lease frees its capacity.

**Fix.** Such a task is neither a victim nor a short stop if its lease is above 40 s, the longest wait for any other stop. With a shorter lease the job still waits, which stops no live task.

**Test.** Two cases of `PreemptionRulesTest.taskOfACrashedWorkerIsAwaitedOnlyIfItsLeaseIsShort` failed without the fix.

**Cost.** A live task is preempted even if the dead task's long lease is about to end. Not measured.
