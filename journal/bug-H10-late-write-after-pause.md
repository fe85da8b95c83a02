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

**Cost.** A timer every 25 ms. A connection may now reset 10,000 streams in 30 s.

## A write that a proxy or the network held back

**Symptom.** A TCP proxy held the write of `tiller job scale`, and dropped the client's reset. The command timed out, a newer scale applied, and then the old one.

**Cause.** Nothing in a request said when it was sent.

| Option | Why or why not |
|---|---|
| A deadline by the wall clock | Nothing else assumes synchronized clocks |
| The log's sequence | It stands still while the cluster is idle |
| The leader's monotonic clock | Every election would invalidate the writes in transit, and a follower knows only a lower bound of it |
| The monotonic clock of the server that takes the write | Chosen. The server converts the deadline to the age that the leader already checks |

**Fix.** Every response has a reading of the server's clock, with an id that differs for each process (`ServerClock`). The Java client and the web UI return a lower bound of each
clock that they have seen at an address, and the time until their timeout. A server that finds no reading of its own answers 428, and the client sends the write again.
After a reset or a proxy's error they report an unknown outcome only once the write has expired.

**Failed attempt.** Listing the two headers in `/openapi.json` changed the method signatures of generated clients, which `OpenApiContractTest` showed. They are not listed.

**Tests.** `LateWriteApiTest`, `LateCommandTest.commandExpiresWithItsClientsTimeout`, `DispatcherTest.writeThatAProxyMayStillDeliverFailsOnlyOnceItHasExpired`, `ServerClocksTest`,
`WebUiTest.writeThatAProxyDelayedIsRefused`.

**Cost.** One header in each response, and one more round trip for the first write to a server, also after 5 s of silence. A write that loses an attempt and gets no final answer
fails at its timeout, not earlier.

**What remains.** A write without `Tiller-Timeout-Ms`, as from `curl` or a client of 0.2.0, is the same bytes whether it is old or new. Refusing those would break every released program.
`LateWriteApiTest.delayedWriteWithoutATimeoutDoesNotOverwriteANewerWrite` is expected to fail. The write of a client that is killed or closed stays valid until its timeout.
