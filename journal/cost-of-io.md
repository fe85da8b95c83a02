# The cost of I/O for a change

## Problem

Client and worker I/O was 46% of the servers' CPU in `mixed-wave`. [Shards](gateway-shards.md), [deferred assignments](deferred-standby-assignments.md) and the
[leader's handover](leader-offload.md) have their own entries. This one has the path of a command.

## A write on its event loop

One server and one client, with 256 updates of 4 KB in flight, to jobs without tasks. Shares are from `perf`, after 90,000 requests. A request took 165 to 180 µs of its loop.

| Part | Share | Change |
|---|---|---|
| Validation | 21% | Values are encoded to UTF-8 once, and the messages keep the bytes. Measuring strings character by character, three times each, was 8% of the loop |
| The request's hash | 17% | The `Mac` is kept for each thread |
| The response | 14% | Flushes are merged. Each response had its own system call, which was 8% |
| JSON parsing | 12% | None |
| Chunks and their hashes | 10% | Cheaper with the encoded values |
| HTTP/2 input | 10% | None |

In three alternate runs a request took 173, 160 and 158 µs before the three changes, and 152, 150 and 139 after them, on a busy machine. They were not measured one by one.
An item of a batch took 122, 110 and 107 µs before, and 113, 106 and 109 after, which is no measurable gain.

## Not built

- **A hash of the body's bytes** would save the 11% that serialize the parsed body again. But a repeat may differ in white space and in the order of its fields, which the API promises,
  and a record keeps one hash only. So it would turn such repeats into errors, for about 1.5% of the servers' CPU. A hash of the packed command would keep the promise, but an image's digest
  enters the command after the hash is needed, and stored keys would need a second path.
- **A larger HTTP/2 window.** I took the connection's window for the protocol's 64 KiB, which would admit 15 jobs in a round trip. The test that I wrote for the fix showed that Vert.x announces 16 MiB.
- **Batching in the Java client.** A batch is not ordered with other requests, and has one key and one server, so hedges and each job's order would need a new endpoint. It would save
  only the HTTP/2 part: an item of a batch costs three quarters of a request. At 500 requests a second to a server there is nothing to batch without a delay.
- **A sliding window for a batch's items.** The barrier after 128 items makes the entries larger, and concurrent batches fill its gaps.

## Commands on the consensus thread

Parsing forwarded commands was 10% of the leader's `peer-io` at 600 changes a second, and grows with the load, while the cost of each entry does not. Beyond 128 KiB of commands and plans in a tick,
another thread parses them, in order. Below that a hand-off would add to every start. The decoded frame returns to the event loop, which is awake under such load, so the checks of the sender and its epoch stay where they were.
Parsing on the replica's thread was no option, since that limits the cluster. The gain was not measured: the wave's 2,000 changes a second stay below the threshold.
