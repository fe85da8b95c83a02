# N727: a task with a volume got another port after a cancelled drain

**Symptom.** After `worker drain --deadline 2s` and `--cancel`, a task returned to its volume's worker on another port. The manual says that a successor on the same
worker has its predecessor's ports, and clients whose files list it were restarted.

**Cause.** Ports were inherited only from a live task, as in an update in place. A slot that had been empty forgot them, so a crash, a lost lease, a preemption
and a worker's restart changed them too.

**Fix.** A task's end records its ports, and the slot's next task on that worker takes them by name if they are free.

**The exception.** Changing ports was also how a task escaped a port that a process outside Tiller holds. Always keeping them would make that a permanent crash loop.
So a failure within the first minute, or the second in a row, still changes them. "Has been healthy" cannot tell the cases apart: without a check and `min_healthy`, a task is healthy before it binds.

**Not taken.** Reserving the ports while the slot is empty would be a seventh kind of reservation. Ports are assigned in rotation, so another task rarely takes them.

**Test.** Four cases of `PortRetentionTest` failed before. A fifth passed by a coincidence of the rotation, and now uses other names.
