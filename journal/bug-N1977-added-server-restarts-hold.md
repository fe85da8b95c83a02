# N1977: adding a server restarted the hold

**Found by** a model that tested forced recoveries on real processes.

**Symptom.** With one survivor, `add-server` 35 s into a hold of 46 s made it last 83 s.

**Cause.** A majority of the current voters had to attest the whole hold, and a new voter counts from its own first entry.

**Fix.** The leader records the epoch's first voters. A majority of them, or of the current ones, ends the hold and retires the lost history's terms. Without the addition, their clocks would have decided too.

**Not changed.** The loss of a task needs the current voters, which apply checks. So a lease that is longer than a new majority's membership still counts from its addition.
Letting a new server adopt the ages that the others attest would cover that too, and needs an exchange of timelines.

**Test.** `RecoveredEpochTest.addedServersDoNotRestartTheHold`. The case on real processes now passes.
