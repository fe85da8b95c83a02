# N1606: a restart lost acknowledged writes

**Found by** a model that followed the advice of [N1605](bug-N1605-audit-log-changes-in-place.md)'s message, and restarted the servers.

**How it showed.** A job whose version 10 had been acknowledged came back with version 5. Every server had rejected one entry in its replay, and skipped all later ones.

**Cause.** A replica took its own verdict on an entry as final, although later entries showed that two servers had applied it. Any difference between apply and replay had this effect.

**Fix.** A replica [follows the entries that it rejects](confirmed-entries.md), and applies them once they are confirmed. The message now says to upgrade an old server instead of restarting it.

**Cost.** A server keeps the states of its unconfirmed entries, which are a few milliseconds old. After a repair it publishes nothing until a majority's statuses agree, and its events restart.

**Tests.** `ReplayDisagreementTest` changes what a replay sees in five ways, and `ChainTrackerTest` replays the old digests. The safeguards `confirmed-*` and `legacy-audit-*` show that they
fail without each rule. The rerun on real processes holds, and so do the [upgrades of stopped clusters](confirmed-entries.md#runs-with-the-released-programs).
