# N414: for 1 s after a pause, a server whose wall clock omitted the pause accepted expired tokens

**Found by** an independent tester of the fixes (a model), on the unreleased 0.3.0. The fix of [N372](bug-N372-wall-time-after-a-pause.md) caused it.

**How it showed.** A server was stopped for 16 s, and its wall clock stepped back by 16 s. For 1 s it then accepted a token that had expired 12 s earlier, in 8 of 8 pauses.

**Cause.** Statuses from before the pause could no longer contradict the clock, but still confirmed it. The rule of N372 then kept new statuses from correcting it.

**Fix.** For 1 s after a pause, peers neither confirm nor contradict a clock, so the last confirmed time and the monotonic time since decide. A leader's round can read the time before the tick that notices the pause,
so `PeerTable` also treats 5 s without a reading as a pause. The tester's script then had no accepted request in its 4 pauses.

**Test.** All three cases of `WallClockCorrectionTest.outdatedStatusesDoNotSetTheTimeAfterAPause` failed before the fix.

**Cost.** After its own pause, a server follows a step of its clock that a majority shares up to 1 s later. That includes a sole voter.
