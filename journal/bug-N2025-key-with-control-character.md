# N2025: a key with a leading space or a line break had an unknown outcome

**Found by** an independent tester (a model), on real processes. `job dispatch --idempotency-key=' a'` retried for 15 s, and then said that the change may take effect.

**Cause.** Such a value is no valid header, so the server closed the connection at each attempt.

**Fix.** The client sends its hash, as for [keys beyond Latin-1](bug-N1967-keys-beyond-latin-1.md).

**Test.** `HttpFramingTest.keyThatAHeaderCannotCarryIsSentAsItsHash` failed before.

**Rerun.** Both keys dispatch one child each.
