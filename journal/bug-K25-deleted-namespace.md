# K25: a deleted namespace's tokens and volumes passed to its successor

**Found by.** A review of 0.2.0 on real processes (by a model).

**Symptom.** After a namespace was deleted and created again, the old tokens worked, and old job names got the old volumes.

**Cause.** Tokens and volumes referred to a namespace by its name alone.

**Fix.** A deletion removes the name from every token, and each creation of a namespace has its own id; see [namespaces.md](namespaces.md). The
reproduction passes on real processes.

**Tests.** `NamespaceApiTest.nothingOfADeletedNamespacePassesToItsSuccessor`, `TokenRemovalTest`.
