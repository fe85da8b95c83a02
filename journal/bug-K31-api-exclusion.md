# K31: one token took all long polls, exec sessions or registry lookups

**Found by.** A review of 0.2.0 on real processes (by a model).

**Symptom.** Other teams' requests got 429. Under overload, ordered writes were retried in a loop, and `wave --with all` did not finish.

**Cause.** Each limit was one counter for all users, and an ordered write got 424 once its predecessor had waited 0.5 s in the leader's queue.

**Fix.** The work for 0.3.0 already [shares each limit](api-shares.md), and lets a write [wait for a queued predecessor](leader-shares.md). The
reproductions with long polls and with ordered writes pass on real processes.

**Tests.** `HeldRequestsApiTest`, `RegistryOutageApiTest.hangingRegistryOfOneNamespaceDelaysNoOther`, `NamespacePermitsTest`, `CommandRoundsTest`.

**Not verified.** `wave --with all` was not run at full size. One run with `--scale 0.05` on six busy cores finished, with 566 retries for 10,882
changes and no task that never started. Its checker reported 42 `healthy_task_stopped`, whose cause was not found.
A second run also finished, without those, but with a median start of 53 s, and with one server out of service at its end.

**On an otherwise idle machine.** `wave --with all --weight 20 --scale 0.2 --duration 40` ran six times on eight cores, three times each at `18628c1` and `62c95ec`. One run of each commit had not ended at our limit of 200 s.
The other four ended with no task that never started, and with 373 to 869 retries for 47,580 responses, so there was no retry loop. Their slowest start took 9 to 24 s.
One run at `18628c1` had four `healthy_task_stopped`; one at `62c95ec` had 276 failed requests. Neither was explained, and the delays remain open.

**With partitioned rounds** the delays remain on one machine: [the leader's thread gets too little processor time](cpu-for-a-change.md#overload-and-other-work-beside-the-wave).
