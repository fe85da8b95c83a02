# L26: three failures of earlier runs had no explanation

**Found by** an independent reader of the project's records (a model). **One is explained, one concerns removed code, and one stays unexplained.**

## 2,356 unsettled slots in `long-lease`

This is the replayer's warning, and no fault of the cluster. The scenario kills a rack for good, and its tasks have leases of an hour. Each of their slots correctly stays without a task,
and has an extra slot beside it. The replayer waits for both to end, and then logs their number.

At `--scale 0.1` the killed rack had 794 tasks, and the warning counted 1,588 slots. So the earlier run's rack presumably had 1,178; its records were not kept.

That run at 0.1 also reported `needless_extra_slot` 181 times. On its busy cores the servers took 27 s to return, so the racks were lost before any worker had renewed. Their silence counted from the
servers' start, whereas the checker assumes a renewal within 3 s of the fault. 181 extra tasks started before second 162, the earliest that it allows. That is [N571](bug-N571-false-needless-extra-slot.md).

## A cold start without a leader

[That run](failover.md#false-elections) used SOFAJRaft, in a build without the adaptive election timeout, on two cores at a load average above 200. The library has since been replaced, and the run was not repeated.

The current servers were started six times from empty directories, five on two cores, at load averages of 53 to 109. Each time they served, after 17 to 22 s.

## A task that an assignment stopped right after its start

[That run](gateway-failover.md#measurements) used a design with pings that was removed in the next commit, and its records were not kept. One run of `follower-pause --scale 0.1 --no-standby` at that commit, `97a37bd`,
on six busy cores did not show it: all 1,382 of its violations were [expired leases](bug-N90-leases-under-saturation.md).

One candidate was fixed minutes later, in `fb85bd5`: workers that were marked as disconnected made the cluster look full, and preemption then stopped healthy tasks. The pings' reconnections
could have caused that. Nothing confirms it, so there is no test.
