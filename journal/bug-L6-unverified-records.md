# L6: A record that changed in memory was used until the next full scrub

**Found.** By a model that read the project's documents for admitted limits. The simulator reproduced three effects: a
leader scaled a job down, a gateway's assignments stopped up to 12 of 18 tasks, and a read returned a wrong count.

**Cause.** The digest covers records when they are written, not when they are read.

**Fix.** Partial. From feature level 3, an entry that stops a task carries a hash of its job, spec and worker as the
leader holds them, and the other servers reject it if theirs differ. A gateway sends no assignment that drops a task
which its job's slot still has, compared with the previous one on that connection. The full pass repeats after 100 times
its duration, from 10 s to 2 minutes.

Each job also has a checksum in memory: its share of the digest, as one sum for its record and versions and one for its slots. Apply derives both from the hashes that it
computes anyway, on the leader's encoder thread too, so no record is hashed again and no format changes. A read of jobs, versions, tasks or addresses hashes what it returns,
and gets 503 on a difference, which a client repeats on another server. If the records sum to the digest and only the checksum differs, the scrubber rebuilds it.

| Option | Result |
|---|---|
| Compare with the scrubber's last verified state | Not built: it cannot verify a record that was written since |
| One sum for the whole job | Not built: each poll of a job with 100,000 slots would hash them all |
| Verify every job that a list's filter visits | Not built: every page would hash the whole state. So damage can hide a job from a filtered list |
| Refuse in the function that renders a page's item | Gave 500 at first, because the JSON encoder wraps the refusal |

**Counts, workers and launches.** On real processes whose state was changed in place by reflection, a read gave a wrong count and a wrong worker, and one of six tasks started with a
damaged variable. Now a read recounts the job's slots and the worker's usage, so a stale count on every server refuses nothing. A worker's record has a checksum. A gateway verifies a job once for
each state before it sends a launch, and otherwise lists the task as withheld (`LaunchVerifier`). Sending no assignment would also hold back the grant. For a sole server, see [N392](bug-N392-sole-server-loses-writes.md).

**Still open.** Reads of tokens, namespaces and secrets; a launch from a damaged slot; a connection's first assignment. No check can close the last
gap: a bit that changes after the check, in the response itself, is indistinguishable from a right answer to this server.

**Tests.** `UnscrubbedDamageTest`, and `DamagedRecordApiTest`, whose reads gave 200 without the check. `AssignmentSenderTest.jobThatChangedInMemoryIsNotLaunched`. `DamagedRecordApiTest.damagedUsageOfANamespaceIsNotRead` is expected to fail. In 600 simulator seeds, with an assertion
added for that run, no checksum differed without damage.

**Cost.** Every server hashes the worker for each stop, and two records for each write with stops. A job takes 32 bytes more, and a read hashes its versions, and its slots if it lists tasks.
A read of a job also visits its slots, each write of a worker hashes it once more, and a gateway hashes the versions of each job that it launches. None of that was measured.
