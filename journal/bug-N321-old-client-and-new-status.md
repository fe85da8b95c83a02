# N321: a client of 0.1.0 cannot read a crash-looping job

**Found by** an independent tester of the operator's tools (a model). After the servers' upgrade, `job list` of the old CLI ended with a stack trace.

**Cause.** Version 0.2.0 added the status `crash_looping`, and the client refuses a value that it does not know.

**Why the server cannot fix it.** Clients of 0.1.0 and 0.2.0 send no version, and those of 0.2.0 are promised the new status. The released client of 0.1.0 cannot be changed. So a server could only guess its version from incidental
properties of its requests, and report a false status to it, with code that nothing else needs. The upgrade steps now replace the clients right after the servers.

**Closed** without a fix, because [clients before 0.3.0 are no longer supported](old-programs.md). The client still refuses a status that it does not know,
so a release that adds one must hide it from the previous release's client, or say so in its upgrade steps.
