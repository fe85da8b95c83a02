# N7: a restore lowered fencing tokens

**Found by.** An independent tester of the operator's tools (a model), on the unreleased 0.3.0.

**How it showed.** A forced recovery, a backup, a second recovery and a restore followed each other within 71 minutes. A slot's
fencing token fell.

**Cause.** An epoch began at the wall time in microseconds, or 2^32 above the state if that was more. For 71 minutes after an
epoch the second term won, so two epochs from nearly the same state overlapped.

**Fix.** If the state already has an epoch and the clock is past its last id, the step is 2^21, which is 2 s. Epochs then follow
the clock. A clock that is behind the state still gets the step of 2^32.

**Test.** `EpochSequenceTest`.

**Cost.** A clock that is wrong, but within seconds after the previous epoch's start, leaves room for only two million lost ids.
Two histories from one backup can be ordered only by clocks, as before.
