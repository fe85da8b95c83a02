# N850, N851: two defects of Debian 12's pasta

**Found by** the test of [N721](bug-N721-mapped-port-address.md), the first whose server answered a datagram, or wrote before it read to a client outside the loopback.
`task-network.sh` alone shows both, with and without a bound address.

| Id | Case | pasta of 2023-03-09 (Debian 12) | Of 2025-05-03 (Debian 13) |
|---|---|---|---|
| N850 | UDP from the worker's loopback, port 21000 to 80 | The task gets the request, and the reply is lost | Answered |
| | The same, 21000 to 21000; or from another address | Answered | |
| N851 | TCP from another address, and the server writes first, as MySQL, SMTP and SSH do | 20 of 20 connections time out | Answered at once |
| | The client writes first | Answered | |

**Causes.** N851: pasta's capture shows its SYN, the task's SYN-ACK and that segment's retransmissions, but no ACK until the client sends data or closes.
Later versions always send it. N850: later versions reduce an index into the table of reverse translations modulo 65,536, which matches the
failure of a translation to a lower port. I read those versions, not this one.

Release 0.3.0 has N851 too. With a real worker and a client in another network namespace, 3 of 3 connections timed out on each version, and 3 of 3 were answered if the client wrote first.

**Open.** Both are pasta's, and fixed there. Considered, and not built:

- N850: let pasta keep the port's number, and translate it with nftables in the task's namespace. That adds a table to every such task, for clients of a worker whose address is loopback.
- N851: the missing ACK needs the SYN-ACK's sequence number plus one, and nftables has no arithmetic.
- N851: with TCP Fast Open, the task could write before that ACK. But the SYN would need that option, which nftables could only write over its MSS or window scale.
- Withholding `port_mapping` with this pasta would stop the web servers and PostgreSQL that work with it. It also prints "unknown version".

**Tests.** `MappedPortAddressTest.loopbackClientGetsAUdpReplyFromALowerPort` and `clientThatSendsNothingGetsTheServersGreeting` are expected to fail with that package.
