# N1580: a drain waited for an extra slot that could not start

**Found by** a review of the fix for [N1400](bug-N1400-extra-task-kept-by-a-scale-down.md), which ran the same steps on the controller before and after that fix. It was in no release.

**How it showed.** A service with `max_surge: 1` and `max_unavailable: 2` had an extra task for a slot on a disconnected worker, and was then scaled down. A drain of another of its workers moved nothing
while that slot was unavailable. With a long lease, the drain's deadline would have stopped the task. Without the scale-down, the task moved at once.

**Cause.** The kept extra task used up `max_surge`, so the extra slot stayed empty. The drain still waited for that slot to become healthy.

**Fix.** For a drain or another move, a kept extra task counts as the healthy extra task whose slot it keeps empty. An update still waits, because the kept task does not show that the new version works.

**Test.** `LostWorkerSurgeTest.drainAfterAScaleDownMovesATaskWithinMaxUnavailable` failed without the fix for `max_unavailable: 2`. It also checks that the task stays with `max_unavailable: 1`.
