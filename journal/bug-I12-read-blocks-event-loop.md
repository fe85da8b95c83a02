# I12: one read of a draining worker blocked an event loop

**Found by.** An independent tester of inputs (a model).

**Symptom.** With a large job that has costly regexps, `/health/live` took 50 s on 0.2.0, and 8 s before this fix.

**Cause.** The read's cost was estimated from the worker's slots, but its view classifies every slot of their jobs. A job's view does the same during
a rollout or rebalance.

**Fix.** A draining worker, and such a job if it has a regexp, are rendered on the threads for lookups. Costly matches are also cached now.

**Tests.** `StateViewsApiTest.drainingWorkerIsRenderedOffTheEventLoop` and `rolloutWithRegexpsIsRenderedOffTheEventLoop`.
