# U3: a recovery could know a lower limit than the workers had

**Found by** a model, by reading. `LeaseModel` with `raised=true` now shows it without the rule.

**Symptom.** `max_lease` is raised, and the entry that raises the limit of promises misses one server. That server alone survives a forced recovery. Its hold ends while the former servers' processes still promise.

**Cause.** The limit rose as soon as a leader had the higher value.

**Fix.** Each term's mark records the leader's `max_lease`, which every hold covers. The limit rises, and the first terms are written, only once every member has that mark on its disk.

**Cost.** While a member is down, a raised `max_lease` does not extend promises.

**What cannot be known.** A backup from before the change, or a disk that was rolled back to before it, has no trace of it, and a worker that is cut off cannot be asked. Only a hold of an hour after every restore would cover that.
The manual's restore therefore has a step that raises `max_lease` again. A task whose own `lease` exceeds what the survivors know is not covered either, as in every earlier version.

**Test.** `PromiseTest.limitRisesOnlyOnceEveryMemberHasStoredTheHigherMaxLease`.
