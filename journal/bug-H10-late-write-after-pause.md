# H10, C1: a write that waited in a paused server overwrote newer ones

**Found by.** An independent tester who checked recorded histories (a model), and one of the clients, on 0.2.0.

**Symptom.** A client timed out on a paused follower and deployed a newer version elsewhere. The follower resumed 20 to 30 s later, and applied the
old write.

**Cause.** A command's age counted from its submission, which follows the body, its parsing and the registry lookup. A resumed server refuses requests
for only 300 ms. The work for 0.3.0 had added a check for a closed connection, with which both testers' reproductions passed. But the Java client left
a timed-out request open, and so can a proxy.

**Fix.** `PauseClock` passes a task through the accepting thread and every HTTP event loop, and adds up the gaps of 1 s or more. A request is charged
the gaps while it is in progress, and those of the 12 rounds before it was read. The charge counts toward the command's age. From 4 s on the write
gets 503, and its connection is shut down, because more requests may wait behind it. The client resets the streams of a write that times out, and
closes its sockets without lingering, so that its kernel delivers nothing after a partition.

**Not chosen.** Dropping every connection after a pause would also fail idle and reading clients of a server that is only busy. Counting all the time
since the request would fail every registry lookup of over 4 s.

**Tests.** `UnknownOutcomeTest.writeThatWaitedInAPausedServerIsRefused` (200 before the fix), `DispatcherTest.writeThatTimesOutCancelsItsAttempts`,
`PauseClockTest`.

**Cost.** A timer every 25 ms. A connection may now reset 10,000 streams in 30 s. A server still cannot date a request that a network or proxy held up
before it arrived.
`LateWriteApiTest.writeThatAProxyDelayedDoesNotOverwriteANewerWrite` shows that, and is expected to fail: a proxy forwards the Java client's write
after its timeout of 5 s and after a newer write, and it applies.
