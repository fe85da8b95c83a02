# N565: a late canary that fits nowhere leaves its slot empty

**Found by** the simulator, in 1 of 8,000 new seeds (5670532, at `db05aaae`). **Open; no fix was tried, for lack of time.**

**Symptom.** A job with `canary: 2` and `surge_after` awaited promotion with one canary, because the other slot's worker was silent. Once that slot ran the stable version again, the rollout
stopped it for the second canary, which fitted nowhere. The slot stayed empty, and the job `blocked`.

**Cause.** A slot that a rollout has vacated waits for the new version. Usually `progress_deadline` ends that wait, but a rollout that awaits promotion has no deadline.

**Test.** `ExtraSlotTest.slotDoesNotStayEmptyForALateCanaryThatFitsNowhere` is expected to fail. It was not run on real processes.

**Cost.** None, because nothing was changed. A fix could make the rollout `running` again when it vacates a slot, but must not do so for an empty slot that it only tries.
