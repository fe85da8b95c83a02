# W24: one unresponsive host volume blocked every start

**Found by** an independent tester of the workers (a model). Four tasks with such a volume kept another job's task `starting`, and stayed
`stopping` themselves.

**Cause.** Their setups took all threads of the start queue, and could not be cancelled.

**Fix.** A task waits outside the queue until its host volumes answer `statvfs`, with one probe for each volume, and fails after 30 s. Any
other setup that blocks gives way after 5 s, and can be [cancelled](bug-W25-stalled-disk-starts.md).

**Test.** `StartQueueTest` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One `statvfs` for each host volume of a start.
