# L24: TLS handshakes had no admission limit

**Found by.** The [scaling runs](scaling.md), after which it was recorded as a limit.

**How it showed.** 6,000 clients with a timeout of 10 s connected to one real server, which SIGSTOP paused for 95 ms after each
nominal 0.3 ms. From 10 to 20 s, 14 handshakes succeeded and 537 failed.

**Cause.** The accept queue holds 512 connections. Below 51 handshakes a second, the server reaches each only after its client has
given up.

**Fix.** The server closes a connection that has waited for 5 s, by the kernel's count, without a handshake. A limit on concurrent
handshakes was not built, because the wait is in the kernel's queue.

After 20 s, 126 clients were connected instead of 34, and after 90 s, 3,180 instead of 2,700. Those are single runs on a shared
machine, and neither collapsed for good.

**Test.** `TransportTest.connectionThatHasWaitedForHalfItsTimeoutGetsNoHandshake`.

**Cost.** A client that has waited for 5 to 10 s must connect again.
