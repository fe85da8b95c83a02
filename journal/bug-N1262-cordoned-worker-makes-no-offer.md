# N1262: a slot that is bound to a cordoned worker did not start again

**Symptom.** A task with a volume ended on a cordoned worker that was then disconnected. Its slot stayed empty after the worker's return, until the cordon ended.
The same happened to such a slot, or a system job's, that had to wait for capacity there; nobody had reported that.

**Cause.** A slot tries its own worker once. After a refusal it waits for an offer of capacity, and a cordoned worker made none.

**Fix.** A cordoned worker is offered like any other, and a job accepts it if one of its waiting slots is bound to it (`WorkerRequest.hasBoundSlot`).
Planners still skip such workers, so a job with bound slots is offered them once when it becomes blocked. Otherwise it would miss a worker that returned during its search.

**Not chosen.** Planners that accept cordoned workers for pinned requests. That misses a job which also has an unpinned vacancy, and would preempt tasks on a worker whose cordon promises to move none.

**Tests.** In `CordonTest`, `taskWithAVolumeStartsOnceItsCordonedWorkerIsBack`, `taskWithAVolumeStartsOnItsCordonedWorkerWhileAnotherSlotFitsNowhere` and
`capacityFreedOnACordonedWorkerGoesOnlyToTheSlotsBoundToIt` failed without the fix. `cordonedWorkerThatReturnsDuringTheSearchIsOffered` fails without its second half.

**Cost.** Each offer of a cordoned worker visits the blocked jobs that would fit there, as that of a faulty worker does. That was not measured.
