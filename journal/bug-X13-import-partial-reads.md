# X11, X13, X14, X16 to X21, X23, X24: an import read constructs only in part

**Found by** a model that compared the importer with Nomad's source. A template listed the wrong port or one of two groups, rendered a body that was conditional, or merged two secrets. A prestart sidecar started late, a schedule lost days, timeouts shrank, and archives stayed packed.

**Cause.** Patterns accepted arguments that they then ignored, and where several values became one, the last or first won.

**Fix.** The patterns accept only what is converted. All registrations of a service are kept, and a query must select one. `Findings.checkUniqueName` reports two sources of one secret, host volume, port or parameter. Timeouts take the longest value. `ArtifactConverter` compares Nomad's unpacking with the worker's own rule. A search for the same mistake found an outer `range` variable inside an inner one, `.Name`, `with` of a secret, and whitespace and escapes in a template's strings.

**Cost.** Some files that exited with 0 now exit with 6, such as those with `nomadVarExists`.

**Test.** `ImportFidelityTest`, of whose 60 cases 56 fail on 0.4.0. On the rerun, each input that first showed these bugs kept its meaning or got a finding.
