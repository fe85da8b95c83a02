# N372: after a pause, outdated statuses set a server's wall time back

**Found by.** An independent tester of the fixes (a model), as a lead from reading the code. A unit test confirmed it. The tester's three attempts on real processes got no expired token accepted.

**How it showed.** After a pause of 60 s, a server with a correct clock took the time from before the pause.

**Cause.** Peers count as responsive across a server's own pause. Their last statuses then formed a majority that contradicted its clock.

**Fix.** For 1 s after a pause of 1 s or more, peers contradict no clock. A clock that has stepped still yields to the last confirmed time and the time since. This fix caused [N414](bug-N414-expired-token-after-a-pause.md).

**Test.** `WallClockCorrectionTest.peersContradictNoClockJustAfterAPause`.

**Cost.** A server follows a step of the majority's clocks up to 1 s later after its own pause.
