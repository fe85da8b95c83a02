# N26: an agent whose log was on a stalled disk lost its leases

**Found by** an independent tester of the fix of [W25](bug-W25-stalled-disk-starts.md) (a model). With the agent's log on the stalled disk,
renewals stopped after 10 s, and a service that used no disk was lost.

**Cause.** The agent logged the stall on the thread that renews leases, and the write blocked. Any other message on that thread had always
had the same effect.

**Fix.** `tiller worker` writes its log on a thread of its own.

**Test.** `AsynchronousLogTest` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Messages are dropped while about 4,000 wait, and SIGKILL loses those that wait.
