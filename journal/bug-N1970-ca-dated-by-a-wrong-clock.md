# N1970: `rotate-ca` from a machine whose clock was ahead stopped every task

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** With the administrator's clock two days ahead, both steps succeeded. The servers then refused every worker's certificate, and a restarted server did not rejoin.

**Cause.** The CLI dated the new CA by its own clock, less a day, and no certificate is valid before its CA. The servers did not check the dates.

**Fix.** The new CA is valid at least whenever the old one is, so every machine that accepted the old one accepts it. A server also refuses to begin a rotation to a CA that is not
valid by its own clock, which covers the CLI of 0.4.0. That check alone would not protect a server's peers and clients, whose clocks may be behind its own.

`cluster init` and `restore` still date the first CA by the local clock. A wrong one delays the new cluster's start, but stops nothing that runs.

**Cost.** None.

**Tests.** `CaSuccessorTest` failed before the fix. `KeyRotationTest.serverRefusesACaThatIsNotYetValid` checks the servers. The original case now passes.
