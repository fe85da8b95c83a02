# Effects in the log

## Problem

Nomad's log holds requests, and each replica re-runs policy on them. Its known outages (a stale job
summary that fails every plan, a batch delete that aborts on a missing job, a nil dereference on
purge) are all policy code that fails during apply, on every replica at once, and again on replay.

## Options

| Option | For | Against |
|---|---|---|
| Requests in the log | Small entries; no tip | Policy runs on every replica and in replay, so a policy bug or a version difference diverges or halts all of them |
| Effects, atomic per transaction | A bad transaction costs only itself | A replica can stop in the middle of an entry, so one sequence can name two states, and reads and assignment versions need a "verifying" mode |
| **Effects, atomic per entry, with the predicted digest** | One sequence names one state on every replica | A bad transaction makes its neighbours be decided again |

The choice was made by reasoning, before any measurement. The leader applies each transaction to its
tip when it decides it, so a transaction that breaks an invariant is found there, rolled back and
answered with an error; it never reaches the log. A rejection at apply therefore means damage or
divergence, which is rare, and the cost of deciding a few neighbours again does not matter.

## What followed from it

- **The digest in each entry finds divergence at once.** The digest is a sum of record hashes, so
  apply keeps it in constant time. A follower that does not reach the leader's value rejects the
  entry. A damaged leader cannot spread its damage, because its entries fail on every follower.
- **A replica that rejects needs no special mode.** Its state is unchanged and was verified, so it is
  merely stale, and stale replicas already pass no read barrier and grant nothing.
- **No drain on reset.** Once one entry of the chain is skipped, every later one in flight is skipped by
  its predecessor check, and the leader can continue at once from the applied state. At first a rejection changed
  the chain head to force that, which was unsafe: see finding 14 of the [independent check](independent-check.md).
- **The leader does not apply its own entries again.** It keeps the state that it computed for each
  entry in flight, and takes it if the committed bytes are equal.
- **That shortcut had a hole**, found while designing the corrupt-leader case: the leader would
  acknowledge a write that all four followers reject. So the leader publishes a state only after one
  follower reports the same head. Every answer, grant and assignment thus rests on two replicas that
  computed the same digest. Only the leader's own clients and workers pay the extra hop.
- **The accepting server owns the request.** The leader sends its decision when it proposes the entry,
  and forgets it. The accepting server releases the result when it applies that entry itself, and
  forwards the command again if it does not. This saves a hop, and the leader keeps no pending
  requests to fail over.
- **Refusals and "unchanged" are logged too.** The first design answered them from a read barrier.
  With a hedging client that is wrong: request A is "unchanged", request B changes the job, and then
  A's second copy arrives from a paused server and reverts B. Every keyed command now leaves an
  idempotency record. Records expire in two generations, which costs one flag in the log instead of a
  delete for each key; a command that is older than both generations is refused.
- **The read barrier is an empty command.** It shares entries with other work under load, needs no
  clock and no support from the consensus library, and the simulator covers it. An idle read costs one
  commit.

## Records are Protobuf messages

Separate Java records would be about a third smaller in memory (estimated from field layouts), but
need a codec in each direction for every field, and the digest needs canonical bytes anyway. The
schemas avoid map fields, so equal records serialize to equal bytes. The job name is stored once for
each write instead of in each slot, which saves a string per task.
