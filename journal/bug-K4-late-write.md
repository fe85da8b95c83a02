# K4: a forwarded write applied late while the log stood still

**Found by.** An independent check of version 0.2.0 (a model), and the simulator's seed 1150680.

**How it showed.** A write got 504, and later overwrote its successor. A late removal of a server undid its addition.

**Cause.** A command's age was counted in log entries.

**Fix.** It is measured on the leader's clock; see [age in time](delayed-messages.md#age-in-time). The reproduction on real
processes holds.

**Test.** `LateCommandTest`.
