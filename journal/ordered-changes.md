# Ordering one job's changes without waiting

## Problem

The client spreads requests over all servers, and retries and hedges them, so two changes of one job could overtake each other.
A caller had to await each acknowledgement. A job that changes faster than once per commit then builds a queue in the
client: on real machines the p99 of that wait was 284 ms, against 50 ms for the request itself.

## Options

Only the chosen one was built; the others fell on reasoning.

| Option | Why not |
|---|---|
| The client merges the waiting changes into an ordered batch | A change still waits for the batch in flight, half a round trip on average. |
| The client drops superseded changes | Each change has its own result and version, which callers see. |
| Chained `expected_version` | An unchanged put or an automatic revert makes the next version unpredictable. Two clients would conflict. |
| Sessions with sequence numbers, as in Kafka's idempotent producer | A new replicated record with its own expiry. A gap blocks all jobs of the client, or needs one record for each job. |
| **A write names its predecessor's idempotency key** | Chosen. The records exist already, and only writes of one job depend on each other. |

## The rule

The controller decides a write only if its predecessor has an idempotency record. That is replicated state, so the rule holds
across leaders, and a dropped entry removes the predecessor's record together with its successors.

- **The leader defers an early write** for 0.5 s, and decides it right after its predecessor. Deferring on the server that
  took the request was simpler, but a chain through several servers would then advance one commit at a time.
- **The refusal is recorded.** The first design left it unrecorded, so that the client could repeat the same key. But a copy
  of the refused attempt can still be on its way, and would apply after the client had been told "refused".
- **The refusal is inherited.** If B is refused because A is missing, B has a record. C must not pass on it, or it would overtake A.
- **A batch cannot be a predecessor.** Its key is recorded before its items, so that a reused key changes nothing. A successor
  would pass too early.

## The client

- A change goes to the server of its predecessor's latest attempt, so they normally arrive in order.
- Only the oldest change of a job is hedged; the others follow it. Otherwise each deferred write would look like a slow
  server, and a chain would leave a paused server one hedge delay at a time.
- After a 424 the change waits until its predecessor has ended or has a new key, and is sent again with a new key. A caller's own
  key cannot be replaced, so such a change waits for its predecessor's answer, as before.
- At most 128 changes of a job are in flight, because deferred writes hold permits that their predecessor may need.

The cost of the design: a change that a server rejects before the log, such as an invalid job, delays its successor by 0.5 s.

In `OrderedChangesTest`, with a manual clock, a round trip of 4 ms and one change each millisecond, every change takes exactly
one round trip. With a server paused for 300 ms, the slowest takes under 50 ms.

## Idempotency records

A record held a hash of the command. It now holds an HMAC of the request (operation, path, query, conditional headers and the parsed
body), keyed with the token's secret. Servers may therefore add to a command what differs between attempts, and a backup does not
help to guess a value in a request. The body is hashed in a canonical form: Java's `Map.of` iterates in another order in each process, so a
program that repeats its own key after a restart would otherwise get a 400.

A generation of records ended at 200,000 keys, which is 10 s at 20,000 changes a second, and less than a client's timeout of 15 s.
It now lasts 30 s at least, up to 1,000,000 keys.

## Under overload

The rules of the client above have since changed: successors follow a hedge only with evidence, and fewer than 128 are in flight
while the leader is overloaded. See [the client's window](client-window.md).
