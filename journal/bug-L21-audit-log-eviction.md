# L21: one namespace pushed the others out of the audit log

**Found by.** A review of the project's documented limits (by a model).

**Symptom.** A flood of one team's changes shortened every team's history.

**Cause.** The log dropped its oldest chunk, whoever had filled it.

**Fix.** The work for 0.3.0 already evicts from the namespace that holds the most, from feature level 3 on.

**Tests.** `AuditLogTest.noNamespacePushesOutTheRecordsOfAnother`.
