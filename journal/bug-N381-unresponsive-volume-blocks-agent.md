# N381: an unresponsive mount in `volumes/` blocked the agent's start

**Found by** an independent tester of the workers (a model), by reading. With a FUSE mount that never answers, the worker stayed `down` on real processes.

**Cause.** The agent's start waited for a scan of every volume's directory, and one thread did all later work on them.

**Fix.** The operations on a directory run in order on another thread. The store waits 5 s for one, or 100 ms while another directory is stalled, and then
continues with the directory's last known state. Only that volume's tasks wait. On real processes, another job with a volume now starts.

**Test.** `DiskVolumeStoreTest.unresponsiveDirectoryDelaysOnlyItsOwnTasks` failed without the fix.

**Cost.** A change of threads for each directory in each scan, and a blocked thread for each unresponsive directory. A directory that has not answered since the agent's
start is not reported, like an unreadable one.
