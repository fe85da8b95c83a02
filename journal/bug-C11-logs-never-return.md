# C11: `task logs` without `-f` never returned for a busy task

**Found by** an independent tester of the clients (a model).

**Cause.** It read until a response was empty. So did `events`.

**Fix.** It stops at the log's size at its start, and `events` at the first page that is not full.

**Test.** `MockApiTest.logsWithoutFollowEndAlthoughTheTaskKeepsWriting`. The tester's reproduction on real processes passes.

**Cost.** One more request.
