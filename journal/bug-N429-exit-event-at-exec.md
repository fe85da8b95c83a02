# N429: an `exec` counted as an exit, and inverted the order of exits

**Found by** an independent tester of the fixes to workers (a model). All 64 results were wrong for a program of mode 0711, or one that a second thread had executed.

**Cause.** The kernel also ends a performance event at such an `exec`. The event of W21's second fix then stayed first in the queue.

**Fix.** The supervisor polls each event, and replaces one that has ended while its process continues. The tester's reproduction has no wrong result in 64.

**Test.** `ExitOrderTest.execByASecondThreadIsNoExit` failed without the fix.

**Cost.** A virtual thread and up to four `poll` calls a second for each command of a task with sidecars, and a few more at its start. The order can still be wrong if both commands exit
within 250 ms of such an `exec`: `ExitOrderTest.execByASecondThreadIsNoExitBeforeTheNextPoll` is expected to fail. If the kernel refuses a new event, or a poll falls between the exits of a process's threads, the pidfd decides, as before that fix.

**Since then.** [W21's third fix](bug-W21-sidecar-exit-order.md#the-third-fix-exit-codes-within-a-grace-period) deleted the events, and with them this bug and its tests.
