# L1: two old disks after a reboot lost acknowledged writes

**Found by.** A review of the documents (a model), which admitted it as a limit.

**How it showed.** Three of five servers held a write. Two of them returned from disk images after a reboot, while the third was
cut off. They recovered from each other and the two lagging servers, and elected a leader without the write.

**Cause.** A rebooted server's answer counted like an intact one's, so that a cluster could restart after a power loss.

**Fix.** An answer is verified only if its sender is intact or has a floor, which it then reports. With too few of those, a server
needs an answer from every other voter. Damaged servers now answer too, or one wiped disk would block the restart after a power
loss.

That rule alone would make two rebooted servers wait for the uncommitted tail of a former leader, because they can no longer lower
each other's floor. So a leader that has stepped down reports its last floor, not the end of its log.

`RecoveryScheduleTest` then failed in 6 of 16 runs on a busy machine. Two rebooted servers had their floors, lost them with a failed
write, and needed the dead leader again. A server now keeps its floor when it reopens files that have not regressed;
`InterruptedRecoveryTest` shows that.

With three voters, two old disks can hold the only copies, and look exactly like two reboots. No rule can detect that.

**Test.** `RecoveryTest.rolledBackServerVouchesForNoOtherWhileTheLastHolderIsCutOff`. `RecoveryModel` was changed and run before
the code; omitting either half of the rule is unsafe with five voters and two rollbacks.

**Cost.** After a power loss of all five servers, four no longer suffice: the cluster waits for the fifth, or for `--trust-disk`
on three. The same holds for two overlapping reboots beside one dead server. Those servers see exactly what they see in the
failing case. A server of 0.2.0 follows the former rule, and its answers count as verified.

These searches found no violation, and neither did 12,000 seeds of `RandomScheduleTest`:

| Voters | Campaigns | Faults | States |
|---|---|---|---|
| 5 | 2 | 2 rollbacks | 11,576,796 |
| 5 | 2 | 1 rollback, 1 wipe | 23,032,083 |
| 5 | 3 | 1 wipe | 49,950,053 |
| 4 | 3 | 2 rollbacks | 35,824,238 |
| 3 | 3 | 1 rollback, 1 reboot | 4,593,065 |
| 3 | 3 | 3 wipes | 5,739,466 |
| 4 to 3 | 2 | 2 wipes | 32,695,405 |
| 3 to 3, one replaced | 2 | 1 wipe | 6,919,766 |
