# N1520: the wave with task identities did not finish

**Symptom.** `mixed-wave --jobs identity` at full size had no result after 155 s, three times. Those runs kept no profile. The causes below were found in the source, and measured [on one server's share of the tasks](task-identity.md#cost).

**Causes.** They feed each other.

1. Every task with an identity has its own group of subscriptions, and the timer visited all groups ten times a second: 17 ms with 50,000 tasks, and 167 ms with the sweep for ended ones. All jobs' secrets and templates waited for that, and for the signatures, on the same thread.
2. After 50 ms a worker repeats its request on two standbys, which both signed too. A busy cluster thus tripled its own load.
3. If a standby answers first it becomes primary, and the worker asks it for the inputs of all its tasks. That signed about 30 JWTs again, with the priority of a start. It also sent each task its `on_change` signal.

**Fix.**

- `IdentityScheduler` orders signatures by namespace, and runs them on up to a quarter of the cores. It keeps tasks by their due time, so the timer visits only those. The sweep takes 64 groups at a time, between requests.
- A standby's request is signed only when no other waits, and dropped once the task has started. A worker ignores the slower answer's JWT.
- A worker sends the key's hash and the renewal time of the JWTs that a started task has. The new primary omits those files until then. A worker that lies about it harms only its own tasks.

**Not chosen.** A second `InputSubscriptions` on its own thread would have isolated other jobs with less code. It would have kept causes 2 and 3, and doubled the caches of addresses.

**Remains.** A restarted agent does not know the renewal times, so its tasks get new JWTs.

**Tests.** `IdentityInputsTest`, and `InputTableTest.requestNamesTheStampOfTheJwtThatTheStartedTaskHas`. They use the new executor and fields, so they cannot run on the old code. No test bounds the timer's work.
