# N1777: with `?namespace=`, every Prometheus target for workers answered 400

**Found by** a model, on real processes.

**Cause.** Discovery passed the parameter on, and the handler read it, but its route was not among those that take it.

**Fix.** It is.

**Test.** `UsageApiTest`.
