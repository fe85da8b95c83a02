# K21: secrets leaked through failure texts

**Found by** an independent check of release 0.2.0 (a model). A secret in a failed command reached events, the log, snapshots and read
tokens.

**Cause.** Workers reported such texts unchanged, and only one view redacted them.

**Fix.** Workers mask a task's secrets, and views can print its text only through `TaskText`; see [the design](task-text.md).

**Test.** `SensitiveValuesTest` and `TextMaskTest` cover it. The fix is older than this file, and I did not run them without it. The
reproduction on real processes passes.

**Cost.** A word that occurs in a secret is masked too.
