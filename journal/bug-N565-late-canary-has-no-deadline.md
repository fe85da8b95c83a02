# N565: a late canary that fitted nowhere left its slot empty

**Found by** the simulator, in 6 of 38,000 new seeds.

**Symptom.** A rollout awaited promotion with fewer canaries than `canary`, for example because another slot's worker was silent. Once that slot ran the stable version again, the rollout
stopped it for a further canary, which fitted nowhere. The slot stayed empty, and the job `blocked`.

**Cause.** A slot that a rollout has vacated waits for the new version. Usually `progress_deadline` ends that wait, but a rollout that awaited promotion had no deadline.

**Fix.** The rollout is `running` again while such a slot is empty and it has too few healthy canaries. An empty slot that it only tries, without having stopped its task, changes nothing.

**Test.** `ExtraSlotTest.slotDoesNotStayEmptyForALateCanaryThatFitsNowhere` failed without the fix, and the six seeds pass with it.

**Cost.** Such a rollout can now fail, and be reverted, after it has awaited promotion. `job promote` is refused until the late canary is healthy.
