# N371: a membership test read once from a server that could be excluded

**Found by.** A run of the server's tests at a load average of 65.

**How it showed.** The last read of `MembershipScheduleTest.everyServerServesWhileTheLeaderAcceptsNoConnection` was refused, because a majority found server 2 slow.

**Cause.** The test was wrong. It usually ends within a server's first 10 s, in which slowness does not count; this run took 11.6 s. A server that is found slow must refuse requests for at least 2 s.
The test's other requests use the client, which repeats them. This one called the server directly, because it accepts no connection.

**Fix.** The test repeats the read after that refusal, and after no other. Its assertion is the same. The failure was not reproduced.

**Cost.** None: no product code changed.
