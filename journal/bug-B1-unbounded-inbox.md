# B1: a gateway shard's inbox had no bound

**Found by** a review of the design (a model), by reading.

**How it showed.** On 0.4.0 a shard kept all of 100,000 messages that arrived while its tasks did not run. No real server was driven to exhaustion.

**Cause.** `BacklogLimit` learns that messages have been handled from a marker task on their executor. The messages later moved into the shard's own queue, which is drained 256 at a time, so the marker overtook them.

**Options.** None but the last was built.

| Option | Why not |
|---|---|
| Put the marker into the inbox | 4 MiB for each of 8,000 connections is no useful bound, and closing connections under overload adds handshakes |
| Drop reports above a bound | Registrations, standby messages and launch requests are not repeated, so the rest stays unbounded |
| Pause each connection's reads | Each still adds one read, and costs two system calls |
| **The reading thread handles the excess** | Chosen |

**Fix.** A shard runs on the event loop that reads its sockets. `Inbox` charges each message, and above 4 MiB for the whole shard runs the oldest ones before the loop reads on. Nothing is dropped or reordered, and TCP slows the workers.
A renewal now waits behind at most 16,384 events in the inbox. It can still wait in its socket, for one round of the loop over all sockets. Letting renewals overtake the inbox remains possible, and was not built.

**The same mistake elsewhere.** Download statuses waited on the input thread, while their marker ran on the shard's. The connection's `BacklogLimit` now counts input requests, on that thread.

**Cost.** One atomic addition and subtraction for each message, and its serialized size. A single frame of up to 16 MiB is still parsed whole before it is charged.

**Test.** `GatewayTest.readingThreadHandlesTheMessagesThatExceedTheInbox` fails on 0.4.0. 200 simulator seeds pass.
