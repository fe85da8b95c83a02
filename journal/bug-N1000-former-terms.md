# N1000: lost tasks waited for `max_lease` after a recovery or changes of the voters

**Found by** a model's check of the promises on real processes.

**Symptom.** After a forced recovery, a restore or quick replacements of voters, a dead worker's tasks were not replaced for up to an hour, although it had long renewed under the new voters.

**Cause.** The servers did not know which terms a worker had. A committed renewal does not prove that its grant arrived.

**Fix.** A renewal carries the sequence of the worker's last honored grant, and the leader sets the worker's bit in each of the former terms that this follows. Those terms no longer restrict its losses, also in apply.
The bit is set only with a renewal, which voids earlier clearances. A superseded incarnation keeps its value, and its successor starts without one.

`LeaseModel` has a counterexample without each of the first three conditions on the worker:

| The worker sends the sequence only if | Otherwise |
|---|---|
| Its grant has the new terms | It runs on the former voters' promises |
| No other renewal is pending | That one may have committed earlier, and its grant brings the former terms back |
| Its promises have ended | One from the former voters outlasts a short lease |
| The supervisor has confirmed the grant (not modelled) | The next agent gets the former terms from it |

| Where to store it | Verdict |
|---|---|
| The leader's memory | Lost when the leader fails together with the worker, and apply could not check it |
| The worker's record | Each change of the voters would rewrite every worker's attributes |
| A bit for each worker in the former terms | Chosen: 1.25 KB for 10,000 workers, written at most once for each batch during one or two renewal intervals |

**Still waits.** A worker that was lost before its second renewal under the new terms, because a promise to it can really be live; and a worker of version 0.4.0. It needs feature level 5.

**Tests.** `PromiseTest.workerThatRenewedUnderTheNewVotersIsReplacedAfterItsLease`, which was an expected failure, `RecoveredEpochTest`, and the safeguards `promise-release-*`.
`PromiseTest.lossWaitsForTheLimitIfTheFormerVotersCannotClearIt` asserted the wait for a worker that may have had the new terms. Its worker now renews, but gets no grant.
