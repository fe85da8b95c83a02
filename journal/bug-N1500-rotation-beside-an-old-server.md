# N1500: a rotation beside a server of 0.3.0

**Found by** a rolling upgrade on real processes (a model's test). With two of five servers upgraded, `cluster rotate-ca` and `rotate-secrets-key` changed nothing, but said:
`server 3: no endpoint has the path "/v1/cluster/ca/workers"; see /openapi.json. Every server must take part; repeat the command once it can, or remove it`.
That names no version, and suggests the removal of a healthy server.

**Cause.** Every other new feature is a command, which `FeatureGate` refuses. A rotation starts with a request to each server, which an old one does not know.

**Fix.** The check that precedes a rotation first compares the feature level, from the response that already lists the servers.

**Test.** `MockApiTest.rotationNamesTheVersionThatItRequires` failed without the fix.
