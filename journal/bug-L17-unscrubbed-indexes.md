# L17: Several derived records were never scrubbed

**Found.** By a model that read the project's documents for admitted limits. The journal named `JobLinks`. A test showed
the same for each job's index of volumes, the workers' ids by name, and the charges of the state budget.

**Cause.** Only the load of a snapshot rebuilt them.

**Fix.** The scrubber's full pass derives them again and compares them. A difference is rebuilt and listed in `tiller
cluster repairs`.

**Tests.** `DerivedRecordsTest`. Every controller test also runs a full pass, which checks that apply maintains them.

**Cost.** A full pass does more work; it was not measured.
