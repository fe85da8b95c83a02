# Promises: leases that outlast the leader

Model-checked, and then [built](#what-was-built). The [start deadline](start-deadline.md) was checked in the same model.

## Problem

Every renewal needs a leader, a disk and a loaded state, so 15 s of trouble with those stops every task of the fleet
([N90](bug-N90-leases-under-saturation.md)). A task is only replaced on a majority's word, so a majority could promise to withhold it. That changes the proof of P3.

## First design: a chain of promises for each voter

A voter promises to attest no expiry for the next T, on its own clock. The worker keeps a deadline for each voter, moves it only if a promise
arrives before it, and runs while a majority of the deadlines lasts. A restarted voter measures each lease anew.

`ChainModel` finds that safe with correct clocks, fixed voters and T at most the lease (399,699 states). Otherwise it fails. A, B and C are the voters:

| Case | Shortest counterexample |
|---|---|
| One fast clock | A attests the expiry early, and then promises, in time for its chain. The worker runs on A and B. C attests on time, and the leader uses A and C |
| D replaces A | The worker runs on A and B. C and D attest, and are a majority of the new voters |
| T above the lease | A promises and restarts. It measures the lease anew, which is shorter than the promise that it forgot |
| Availability | Each voter is silent for a while, one at a time. A broken chain never mends, so the task stops although a majority always answered |

The first is the important one. Today any attesting majority contains a correct clock. With promises, only the voters in *both* majorities protect the task, and that can be one.
Also, measuring each lease anew would undo the [stored timeline](long-leases.md), without which a long lease may never expire.

## Options

Only the last was modelled in full. The others lost by reasoning.

| Option | Verdict |
|---|---|
| Promises from so many voters that a correct clock is in both sets | Needs all five of five for two wrong clocks, so one dead server ends the benefit |
| Commit a fence, and wait T after it | Adds T to every replacement, and a voter that restarts without its state forgets the fence |
| A promise counts as a renewal of every lease | No new message to the supervisor, but one promise or restart postpones a loss by a whole lease, up to seven days |
| A voter attests only once a majority's clocks agree | Repairs the fast clock, but keeps the chains and their stops |
| **Before a loss, a majority confirms that its last promise is T old, by the majority's clocks** | Chosen |

## Final design: a floor and a clearance round

A voter never times its promise. It remembers a **floor**: the sequence of an entry that was proposed after its last promise. Attestations, which stay as they are, say how old that entry is.
The leader first collects attestations, and *then* asks the voters for their floors. A voter **clears** that round if its floor is attested to be T old.

Take the moment at which the round began. The task's own lease had ended by then. Every clearing voter's promises had ended too, and it had given no new one.
Any two majorities intersect, so no majority of promises covered that moment, and the worker stopped the task. A later promise does not restart it.

So the worker needs no chains, any majority will do for each request, and tasks with different leases need no rule of their own.
P5 holds as before: clearances only restrict losses, and a minority that never clears prevents none.

## What else the checks showed

Each line is a counterexample of the final design without one rule. I foresaw them while writing the model, which confirmed them; it found no further one.

| Without | Counterexample |
|---|---|
| The order of attestations and round | B clears while the lease still runs, and then promises. The leader adds later attestations to B's old answer |
| The barrier | The log is stalled, so a voter's applied sequence is already old when it promises |
| Starts only under a grant | A round clears. New promises arrive, and the worker starts a task that was waiting. The loss commits |
| Former voters | As in the first design |
| Discarding rounds when former voters retire | The new voters clear a round while the worker runs on the former ones. A late grant moves it to the new voters, the former ones retire, and the old round is applied |
| Incarnations | A removed server still runs, and promises under the id of its replacement |
| The former `max_lease` | It is lowered. The worker still has the old limit, and outlasts the hold |
| No loss early in an epoch | Former servers promise, which needs no state. The survivors record the loss after one lease |

**A voter that lies about its floor cannot be tolerated.** With three voters, A and C must be able to replace the tasks while B is dead, and A and B to keep them while C is dead.
If A tells each side what it asks for, both happen. A false *attestation* or any clock remains harmless. A floor is a statement like a vote or an acknowledgement in Raft, whose falsehood breaks P3 today too.
The model shows that one promise more than a majority tolerates one such liar (`extraPromises=1`), at the price of that much availability. I do not recommend it.

## Searches

`LeaseModelTest` omits each of the 30 rules in `LeaseRule`, and requires a counterexample at bounds that are safe with all of them. A run has no bound on its length, its restarts or its messages,
only on those in flight. States are 64-bit fingerprints, equal for permutations of like servers. The search of `RecoveryModel` is private to another module's tests and tied to its state, so it is not shared.

These larger searches ran on one thread each, on a shared machine with a load average of about 60 to 110. `LeaseBounds` explains the settings. The defaults are three voters, a lease of 2 ticks and a `maxLease` of 4.

    bin/test -Dquick -pl simulator -am -Dtest='LeaseModelTest#requestedBoundsAreSafe' -Dtiller.model.bounds='promise=2 drift=1'

| Bounds | States | Time | Result |
|---|---|---|---|
| `promise=2 voters=11111 liars=1 extraPromises=1` | 720,618 | 11 s | Safe |
| `promise=2 leases=1 maxLease=4 nextMaxLease=2 transition=CHANGE` | 742,712 | 4 s | Safe |
| `promise=2 leases=1 maxLease=3 voters=11 transition=CHANGE nextVoters=1100` | 3,380,012 | 22 s | Safe |
| `promise=2 leases=1/3 drift=1 fastClocks=1` | 4,795,422 | 19 s | Safe |
| `promise=2 leases=1 maxLease=2 voters=11111 transition=CHANGE nextVoters=111` | 5,175,246 | 25 s | Safe |
| `promise=2 leases=1 maxLease=3 voters=11111 transition=RECOVERY nextVoters=11` | 9,634,715 | 105 s | Safe |
| `promise=2 leases=1 maxLease=3 drift=1 transition=CHANGE nextVoters=1111` | 15,219,763 | 104 s | Safe |
| `promise=4 leases=2 maxLease=8 drift=2` | 16,592,161 | 106 s | Safe |
| `startLease=3 leases=6 maxLease=6 drift=2 renewals=3 fastClocks=1` | 1,810,813 | 10 s | Safe |
| `startLease=2 leases=3/4 drift=1 renewals=2 transition=RECOVERY` | 5,144,529 | 29 s | Safe |
| `promise=2 leases=3 maxLease=2 startLease=1 transition=CHANGE nextVoters=11` | 1,409,523 | 6 s | Safe |
| `promise=2 startLease=1 drift=1 transition=UPGRADE fastClocks=1` | 4,781,108 | 42 s | Safe |
| `promise=2 startLease=1 drift=1 transition=RECOVERY nextVoters=11 fastClocks=100` | 13,116,981 | 51 s | Safe |
| `promise=3 startLease=2 leases=4 maxLease=7 drift=1 fastClocks=1` | 15,424,620 | 85 s | Safe |
| `promise=2 startLease=1 leases=2 maxLease=3 transition=CHANGE nextVoters=1110` | 15,862,452 | 68 s | Safe |
| `promise=2 startLease=1 leases=2/3 drift=1 fastClocks=1` | 20,173,311 | 86 s | Safe |
| `promise=2 voters=11111 fastClocks=11 drift=1 startLease=1` | 37,450,376 | 306 s | Safe |
| `promise=2 startLease=1 leases=2/3 transition=RECOVERY nextVoters=1` | 41,429,121 | 304 s | Safe |
| `promise=2 startLease=1 renewals=2 requests=2 fastClocks=1` | 56,973,159 | 502 s | Safe |
| `promise=2 liars=1` | | | **Unsafe**: a false floor, as above |

`AvailabilityModelTest` lets the log stall and resume in any pattern, with a different voter silent in each tick. No task stops before the limit exactly if both its lease and T, less the margins of the signals,
exceed **the renewal interval, plus a round trip, plus the stall timeout**. It checked that for four sets of values. If a request is dropped when it finds the log stalled for less than the timeout,
a log that stalls briefly at each renewal stops the task with any lease.

## Rules

T is 10 s, a constant of feature level 4. The stall timeout is 0.5 s. Both are proposals: safety holds for any values. The names in capitals are those of `LeaseRule`, and each needs a safeguard patch.

**Terms.** The *terms* are the voters in `ClusterInfo`, each with its id, address and incarnation (which `Member` lacks today), and the *limit*: how long after a grant promises may extend it. The limit is at most `max_lease`.
I recommend the lesser of that and five minutes, because rules 12 and 13 can postpone losses for that long.

Worker and gateway:

1. Each `Grant` carries the terms of the gateway's state, at or after the renewal. The worker takes them from the grant that it honors, together with its send time (`TAKE_VOTERS_FROM_EACH_GRANT`).
2. A `Renew` also asks for promises. The gateway keeps trying to commit it, and keeps asking, until one of the two succeeds. A gateway without a state does the asking alone.
3. The gateway sends `PromiseRequest{batch_id}` only *after* it has received the batch's renewals, and reuses no earlier answer (`COLLECT_PROMISES_AFTER_REQUEST`). Batch ids must not repeat after a restart.
   It returns `Promised{request_id, voters}`, with the id and incarnation of each voter that answered (`DISTINGUISH_REPLACED_VOTER`).
4. If those are a majority of its terms (`REQUIRE_PROMISING_MAJORITY`), the worker raises `promised_until` to the earlier of the request's send time plus T (`COUNT_PROMISE_FROM_REQUEST`)
   and its honored grant's send time plus the limit (`LIMIT_PROMISES_TO_MAX_LEASE`). A grant need not lower it.
5. A task's deadline is the later of its lease's end and `promised_until`, with today's margins before it. The *supervisor* applies a new `promised_until` only to tasks whose deadline has not passed
   by its own reading of the clock (`NEVER_EXTEND_PAST_DEADLINE`). Unlike a grant, a promise does not prove that the task is still assigned.
6. A task starts only while its own lease from a grant runs, never on promises (`START_ONLY_UNDER_GRANT`). That check must not use the extended deadline.

Voter:

7. It answers `Promise{batch_id, id, incarnation}` once it has seen no barrier pass for the stall timeout, or none since its start. This condition is not needed for safety, but without it one gateway could prevent all losses.
8. Before it sends a promise, and when its process starts (`RAISE_FLOOR_AT_START`), it makes its floor *unknown*. The floor becomes the applied sequence when a read barrier passes that was sent
   after the last such event (`TAKE_FLOOR_FROM_BARRIER`). It is only in memory. Promises and rule 9 share one lock.
9. It answers the leader's `round_id` with `Clearance{round_id, id, incarnation, floor}`, and not while its floor is unknown. Both can be fields of the status messages.

Leader and apply:

10. The leader fixes a set of attestations, *then* sends a new `round_id`, and uses only those attestations with the answers to that id (`CLEAR_AFTER_ATTESTATIONS`). Ids must not repeat across terms.
    It always requests attestations for `Leases.getExpiryMillis(T)`, which is 11.2 s (`ADD_MARGIN_TO_PROMISE`).
11. Apply accepts a task's loss only with today's proof, and with clearances from a majority of the voters (`REQUIRE_CLEARING_MAJORITY`) whose floors a majority attests to be that old (`ATTEST_AGE_OF_FLOOR`).
    That includes tasks of retired incarnations. A worker's status, `surge_after` and the end of a hold need no clearance.
12. A change of the voters, of an incarnation or of the limit keeps the former terms in `ClusterInfo`, with its sequence. A loss also needs a clearing majority of each (`REQUIRE_FORMER_VOTERS`).
    They retire once the expiry time of *their* limit is attested since the change, and a hold lasts at least that limit (`KEEP_FORMER_MAX_LEASE`). A loss names the leader's sequence at the start of its round,
    and apply rejects one from before the last retirement (`DISCARD_ROUND_AT_RETIREMENT`).
13. A new epoch adds former terms that no clearance satisfies, with the longest limit known (`RECORD_NO_LOSS_EARLY_IN_EPOCH`). `release-hold` does not remove them. A restore's own losses rely on the hold, as today.

Beside 0.3.0:

14. Grants carry terms only from a state at level 4, and rule 11 applies from the same entry (`OFFER_PROMISES_FROM_LEVEL_4`). So there are no promises while a 0.3.0 server is a member.
15. A 0.3.0 agent ignores the terms. An agent with a 0.3.0 supervisor must ignore promises: `extendLeases` would extend long leases beyond them. The servers need no capability, because rule 11 applies to all workers.

## What was built

The limit is the lesser of `max_lease` and one hour, and a plain majority of promises suffices. The code departs from the rules in these points. The model already lets a worker ask,
and a voter promise, at any time, so none needed a new search.

| Rule | Built | Why |
|---|---|---|
| 2 | A `PromiseRequest` of its own, from 30% of the shortest lease on, every second. It names the terms | Each promise postpones all losses by 11.2 s, so a worker should not ask at every renewal. The gateway needs no session and no state, and any connection will do |
| 3 | An answer counts for every request that preceded its batch | The gateway keeps one number for each voter, and a long round trip needs no timeout |
| 7 | A voter also promises while its gateway's batches wait or are ignored | A leader that passes barriers but drops renewals stops no task either |
| 10 | Each status of the leader begins a round, and an answer counts for all earlier ones | No new message and no timeout. It adds up to 80 ms to a loss |
| 13 | The first terms of level 4 also get the unknown terms of an earlier epoch | The lost entries may have reached level 4 although the survivors had not. The model has one transition in a run, so it could not show this |
| | The supervisor keeps the terms with the grant's send time | An agent that restarts during a stall would have none |

**What the rules lacked.**

- The margins before a promise's end must follow T, not the lease. The stop signal precedes the end of a lease of 5 minutes by up to 30 s, which is more than a whole promise.
- A restarted server closed the connections of enrolled workers, because its state lacked their keys. Now the certificate alone suffices for promises while the server does not serve.
  Its other messages wait (`DeferredMessages`), since a second handshake of the whole fleet would fall into the few seconds between the last promise and the first grant.
- `PromiseTest.taskOnPromisesIsReplacedOnlyAfterThePromisesHaveEnded` failed at first: a worker whose connections were all silent did not adopt a connection to a server that was not serving. It now replaces a silent standby with it.
- N1010: an agent that restarted on promises did not know when they would end, took its tasks for lost, and waited for a silent server without haste. With a random server silent and a random agent restarting
  in each of 12 rounds, 30 of 100 seeds lost a lease. The test's own seed passed. The supervisor now tells a new agent the end of the promises.
- A worker on promises seeks no other primary. It would otherwise open a connection every few seconds, for up to an hour.

**Results.** The simulator's random schedules stall all disks, restart all servers without their state, and give a worker promises while the leader has a quorum. `FloorChecker` checks every clearance.
Each of the 22 `promise-*` safeguard patches is caught. Rule 15 has none, because an old supervisor ignores the request. On real processes:

| Run | Result |
|---|---|
| Three servers are killed and two wait for `--trust-disk`, with an enrolled worker and a real task (`ClusterLifecycleTest`) | The same process outlasts its lease |
| `leaderless --scale 0.03`: 240 workers, about 8,700 tasks, no commit for 120 s | No task stopped |

**The lease scan** visited every worker four times a second. `RenewalQueue` orders workers by the last renewal that the scan has seen, and visits one again only once that renewal is attested to be a start lease old.
By arithmetic a healthy worker is now visited about every 3.5 s, a fourteenth as often. A list in the order of renewals would visit none, but cost more for each renewal than that visit does.

## Costs

- A loss takes one more exchange of statuses.
- A voter cannot clear for 11.2 s after a promise or its start. Today it attests nothing for 5 s after a stall.
- For the limit after a change of the voters, losses need a majority of the former ones too. After a forced recovery there are none for that long. `worker remove --force` still works.

## Not covered

Later entries change some of this: [former terms](bug-N1000-former-terms.md), [floors for each worker](bug-N1642-promises-postpone-all-losses.md), [false floors](bug-U1-U2-false-floors.md) and [a raised limit](bug-U3-raised-max-lease.md).

- The code, and Raft: the log is one atomic object. Apply trusts the leader for the order in rule 10, as it does for the origin of attestations.
- Attestations are derived from the true age, not sent. That is the worst case of a lagging voter or a lost timeline, and leaves out mistakes in `ApplyTimeline`.
- Two transitions in one run, such as two changes of the voters; more than two tasks; a second worker; agent restarts; incarnations of workers.
- Drift is a total of one or two ticks against an equal margin. The 2% and 1 s are today's arithmetic, and are not checked.
- A server that is restored *with its memory* regains an old floor, and two processes with one incarnation have two floors. Making the floor unknown on each new connection to the leader would narrow the first.
- A former majority that still commits, and a recovery whose servers know only a lower `max_lease` than the lost entries had. Both are limits today, but the second then affects tasks of any lease.
- Availability assumes a reachable gateway. A leader that passes barriers but drops renewals causes no promises, and is replaced as today.
