# N167: a server's restart restarted a job for the address of a task that never ran

**Found by** the control case of a script for [N38](bug-N38-missing-address-hides-secret.md), on real processes, in 5 of 7 runs. A database's worker
had shut down, and a successor was placed but not started. After a restart of the server, the database's client was restarted.

**Cause.** A server that first lists a job takes a slot's last address from its newest task. It trusted that unless the previous task had failed. But the
successor of a task that ended with its worker has other ports too.

**Fix.** The address counts as known only if a live task of the slot is healthy on the same ports. Otherwise the server says
that it lacks the address, as for [N12](bug-N12-server-restart-restarts-jobs.md).

**Incomplete attempt.** The first fix also trusted any task of a running rollout, and any that was stopping or had a predecessor. But a worker can shut down during a
rollout, and a rollout can replace a task that never started.

**Test.** `AddressRetentionTest.serverThatKnowsOnlyTheAddressOfAnUnstartedSuccessorLacksTheAddress` failed without the fix, and its two cases with a rollout failed with the first one.

**Cost.** A server that starts during a listed job's rollout sends the file once more, when the slot is healthy. Until then, a worker does not judge a change that it missed while that server was down.
