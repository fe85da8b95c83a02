# L6: A record that changed in memory was used until the next full scrub

**Found.** By a model that read the project's documents for admitted limits. The simulator reproduced three effects: a
leader scaled a job down, a gateway's assignments stopped up to 12 of 18 tasks, and a read returned a wrong count.

**Cause.** The digest covers records when they are written, not when they are read.

**Fix.** Partial. From feature level 3, an entry that stops a task carries a hash of its job, spec and worker as the
leader holds them, and the other servers reject it if theirs differ. A gateway sends no assignment that drops a task
which its job's slot still has, compared with the previous one on that connection. The full pass repeats after 100 times
its duration, from 10 s to 2 minutes. Still open: reads, a connection's first assignment, and the decisions of a sole
server. They need a stored checksum for each record, which was not tried.

**Tests.** `UnscrubbedDamageTest`. Its `readReturnsNoDamagedRecord` is expected to fail.

**Cost.** Every server hashes the worker for each stop, and two records for each write with stops.
