# L11: a replaced directory and a reboot left no leader

**Found by.** The [random schedules](model-checking.md), after which it was recorded as a limit.

**How it showed.** Of three voters, one got a new directory, and another rebooted before the replacement had committed. The
cluster waited for `--trust-disk`.

**Cause.** The rebooted server needed an answer from the old incarnation, which no longer existed.

**Fix.** A new incarnation at a voter's address counts as that voter with an empty disk. If all others have answered, and the
undamaged ones are a majority together with the rebooted server, it recovers. With a wiped disk it already did, through that
server's floor.

**Test.** `RecoveryTest.rebootsBesideAReplacedDirectoryNeedNoOperator`; two of its five cases failed before.
