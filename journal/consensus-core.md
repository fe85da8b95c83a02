# A consensus core of our own

## Problem

An independent history check broke P1, P2 and P3 at `0d94a6b`. Every violation was in membership or recovery, which
lived in threads and locks around SOFAJRaft, and which the simulator replaced with a model that had atomic elections.
No number of seeds could have found them.

## Options

| Option | Against |
|---|---|
| Keep SOFAJRaft and fix each schedule | The fixes need what it lacks: identities, votes for unknown candidates, taking back an acknowledgement. It still could not run in the simulator |
| Another library | MicroRaft blocks in its store and times heartbeats in seconds. Ratis [returned stale reads](consensus-library.md). None has recovery from a lost disk |
| **A state machine without I/O, written from the thesis** | We own its bugs, so it needs [a model and a simulator](model-checking.md) |

## Decisions

**The core withholds messages.** etcd-io/raft hands out writes and messages together, and a comment says which to finish
first. Here a `Send` appears only after the driver has reported the hard state that it reflects as durable, and an
acknowledgement is computed from the durable index. A driver cannot get the order wrong, and the leader's own write still
overlaps the round trip: with 5 ms each way and 3 ms for a sync, a commit takes 13 ms, and followers know of it 5 ms later.

A write in progress can be replaced by a later one, and then by the same entries again. Comparing terms at completion would
confirm the first write while the second is about to overwrite it. A truncation therefore lowers what every pending write
confirms.

**Replication has no probing state.** Each request names the last entry sent, so a loss causes a rejection, which starts a
new session from the follower's hint. A new leader sends at once, and wastes at most one window (4 MiB) for each term that
differs. The session number also lets the leader drop the acknowledgements of a server that is recovering.

**Joint consensus, even for one server.** Single-server changes are simpler, and were the first plan. But with four voters,
the removal of one commits on two servers, the leader and one more. If that other server is wiped and asks the remaining
two, its answers suffice for every membership that they name, and they have never heard of the change. The design's rule,
"suffice for every later membership", cannot help with a membership that no answer names. With a joint stage, a majority of
the old voters holds a record of every quorum that can ever form. Without it the model breaks an invariant. It costs one more
entry for each change.

**The floor is not stored.** Version 0.1.0 stored the newest position among the answers, and reported it to others. Two
rebooted servers then adopted the leader's uncommitted tail, and waited for that leader for ever. Three changes remove that:

1. A leader that answers forgets the server's acknowledgements, so its *committed* position is a valid floor.
2. Without a leader, the floor is the least position for which the answers up to it suffice. Any sufficient subset is valid
   by itself.
3. Later answers may lower the floor, and a restart begins again.

**Votes are confirmed by repeating the request.** Each response carries the voter's boot id, and a vote counts if one boot
gave it before some round and again in that round. Version 0.1.0 asked whether the vote was still held; a voter can lose a
vote, recover, and grant it again from a delayed request, and the model breaks an invariant through that gap. With three
voters no confirmation is needed, which saves a round trip.

**An identity changes only through the log.** A server with a new directory answers the leader's heartbeat with its own
incarnation, and the leader replaces the old one by an ordinary change. That needs a quorum without the old incarnation.
So two voters, or three of which one has just rebooted, need an operator where version 0.1.0 did not. Treating the new
directory as the old server would be unsafe whenever the old one still runs somewhere.

**Survivors agree on the epoch without a coordinator.** Each takes its own epoch's number plus one, and a hash of the list
of survivors. Those with the same hash adopt the largest number, and learn each other's incarnations from the answers. A
hash of the previous epoch was the first idea; it never matches if one survivor had missed the previous recovery.

## Failover

From the close of the leader's connections to the first commit of its successor, in virtual time with syncs of 1 ms. Each
election took one term. `ElectionTest` asserts these bounds.

| Voters | Round trip | Less than |
|---|---|---|
| 3 or 5 | 2 ms | 15 ms |
| 5 | 10 ms | 50 ms |
| 5 | 40 ms | 180 ms |
| 5, and the leader falls silent instead | 2 ms | 350 ms |

**A wrong guess:** a closed connection was expected to end the wait by itself. At a 10 ms round trip the failover took
992 ms, because a heartbeat that was still in transit restored the follower's trust. Real servers have two connections, so
the same race exists there. A closed connection now outweighs that leader's messages for two heartbeat intervals.

## A server that was added again never caught up

Simulator seed 22305167, one in 240,000, removed a server and added it again within one term. The addition hung, and every later change of
the membership waited behind it. A follower answers with the highest replication session that it has seen in the term, and the leader's new
replication started again at 1, so it ignored every answer while the server did not count as silent either. Session numbers now increase throughout
a term. That also keeps a delayed answer to the earlier replication from counting for the new one. The first guess, that a removed server
stops following, was wrong: printing the leader's view showed fresh answers with a match index of 0. The seed reached this case through a
fault of the simulated operator, which kept repeating an addition from before a forced recovery beside the removal; it no longer does, and `MembershipTest` has the case.

## Rejected

Followers could learn of a commit from each other's acknowledgements, half a round trip earlier. But a follower would then
count an acknowledgement that the leader has discarded for a recovering server, and the leader's floor would be wrong.
