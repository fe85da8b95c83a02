# N222: with a slewed clock, a write outlived its client's timeout

**Found by** an independent tester of the recent fixes (a model).

**How it showed.** The CLI's monotonic clock ran 8.3% fast, and a proxy held its `job scale`. The CLI timed out, a newer scale was acknowledged, and then the held one applied.

**Cause.** The [expiry of writes](bug-H10-late-write-after-pause.md) allowed for 2% between the two clocks. The fix of [L8](bug-L8-slewed-clock.md) had meanwhile removed the advice to limit chrony's slew.

**Fix.** Servers, the Java client and the web UI allow for a slew of 10% on each side, and 2% of drift. The raw clock was no option: a browser has none, and the client runs on any system.
A client omits a reading that is older than the write's timeout, since the lower bound from it could have used that timeout up.

**Test.** `ServerClockTest` failed without the fix. `ServerClocksTest` has the client's bounds.

**Cost.** A write must be decided within 80% of its timeout in place of 98%, less a fifth of its reading's age, which in the Java client is at most 1 s.
