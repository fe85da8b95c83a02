# N565: a late canary that fitted nowhere left its slot empty

**Closed in 0.4.0** by [explicit rollouts](explicit-rollouts.md): a rollout awaits promotion only while its canaries are healthy. The text below describes 0.3.0.

**Found by** the simulator, in 6 of 38,000 new seeds.

**Symptom.** A rollout awaited promotion with fewer canaries than `canary`, for example because another slot's worker was silent. Once that slot ran the stable version again, the rollout
stopped it for a further canary, which fitted nowhere. The slot stayed empty, and the job `blocked`.

**Cause.** A slot that a rollout has vacated waits for the new version. Usually `progress_deadline` ends that wait, but a rollout that awaited promotion had no deadline.

**Fix.** The rollout is `running` again while such a slot is empty and it has too few healthy canaries. An empty slot that it only tries, without having stopped its task, changes nothing.

**Failed attempt.** The first form of that fix looped the leader in 1 of about 10,000 further seeds, and ran the simulator out of memory. A system job's flags depend on the rollout's status,
so each status called for the other. A leader now resumes a rollout at most once for each stopped task. In such a case the rollout may await promotion again, with the slot still empty.

**Tests.** `RandomSeedsTest.lateCanaryOfASystemJobDoesNotLoopTheLeader` replays that seed. `ExtraSlotTest.slotDoesNotStayEmptyForALateCanaryThatFitsNowhere` failed without the fix, and the six seeds pass with it.

On real processes, a tester saw the slot stay empty without the fix, and run again after 8.6 s with its first form.

**Open.** At `8ea7831e`, 7 of 80,000 new seeds still ended with such a slot, six of them of a system job.

One of them (7000327 at `5d4f8d9b`) was traced later, and has no late canary. A service had become a system job, and its only canary failed while the rollout awaited promotion. During the canary's backoff an old task took its capacity.
`BlockingTasks` stopped one old task for it, which used up `max_parallel` and was not enough. No old task may start on a worker that is reserved for the canary, and the status has no deadline, so both slots stay empty.
`HeldRolloutTest.noSlotStaysEmptyForACanaryThatCannotStart` builds that state without a seed, and is expected to fail. The other six were not examined.

**Cost.** Such a rollout can now fail, and be reverted, after it has awaited promotion. `job promote` is refused until the late canary is healthy.
