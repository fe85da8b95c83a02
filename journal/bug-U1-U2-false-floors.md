# U1, U2: a false floor can break P3

**Found by** a model, by reading, and by `LeaseModel` with `liars=1`.

## U2: a restored memory (fixed)

**Cause.** A floor is only in memory. A server that is restored with its memory forgets its latest promises. A peer that has heard from it since the snapshot detects that, but a leader that was cut off from it does not.

**Fix.** No connection survives such a restore. So a voter's floor, as it gives it to a leader, also follows its newest connection to that leader. If the leader itself was restored, each other voter's floor
follows the restore, and a majority includes one. The floor is kept for each peer, so that one server that keeps reconnecting delays nothing.

**Cost.** A follower clears nothing for 11.2 s after it reconnects to the leader.

**Test.** `PromiseTest.voterClearsNothingUntilItsConnectionToTheLeaderIsAsOldAsAPromise`; `RAISE_FLOOR_AT_CONNECTION` in the model. No test restores a real machine.

## U1: a voter that lies, or runs twice (no fix exists)

Take 2f + 1 voters: A, a set B of f, and a set C of f. Tiller promises both of these:

1. A worker that reaches A and B keeps its tasks beyond their lease, while C is dead and nothing commits.
2. A and C replace a dead worker's tasks after their lease, while B is dead.

Now cut B and the worker off from C. Let A behave towards B and the worker as in 1, and towards C as in 2. B and the worker receive exactly the messages of run 1, so the tasks run. C receives exactly those of run 2, so it replaces them.
The argument does not depend on the protocol. Whatever B or the worker knows can reach C only through A, and in run 2 nothing comes from them. So neither signatures, nor a bound on a floor from the other promisers or the worker, can help.
Two processes of one server are such an A without any lie. Towards B the second looks like a restart, after which promises must work without a commit.
Those two processes and B also form a second Raft majority, which broke P3 before promises existed.

| Attempt | Result |
|---|---|
| The leader uses the highest floor that it hears | Helps only if it hears B, and lets one server prevent all losses, against P5 |
| One promise more than a majority | Safe in the model (`extraPromises=1`), and gives up 1: with three voters, none may be down |
| One clearance more than a majority | The mirror image. It gives up 2: with f voters down, every loss waits for `max_lease` |
| Promises count only from the process that the terms name | Covers two processes, and stops the tasks when the servers restart and cannot commit |

`LeaseModelTest.oneFalseFloorDoesNotBreakP3` is the expected failure.
