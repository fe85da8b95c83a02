# L8: a slewed clock can outlast the leases' margin

**Found by** an independent reader of the documents (a model), which admitted the limit. **Open.**

**Reproduction.** In the simulator, a worker whose clock runs 8.3% slow, as chrony's default allows, is cut off. Its task with a lease of 5 minutes is recorded as lost while it runs.

**Cause.** Servers wait for the lease, 2% and 1 s. They read `CLOCK_MONOTONIC` and workers `CLOCK_BOOTTIME`, and the kernel slews both.

**To try.** No fix has been attempted.

| Option | Drawback |
|---|---|
| A margin of 18.2%, for a slow worker and fast servers | A default lease's replacement takes 24.6 s in place of 21.4 s |
| `CLOCK_MONOTONIC_RAW` | It has no timers and does not count suspend, so the kernel's kill timer must be corrected continually |

**Test.** `LeaseLimitsTest.workerWhoseClockIsSlewedStopsItsTaskBeforeTheReplacement`, which is expected to fail.
