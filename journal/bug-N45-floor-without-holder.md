# N45: recovering servers kept a floor that no log reached

**Found by.** The simulator, with seeds 30030929 and 30033552.

**How it showed.** One or two of three servers rebooted, and another then lost its log. All ran, and no leader was elected within
120 s.

**Cause.** The floor came from the server whose log was lost. A recovering server that has a floor answers with it, so two of them
confirmed it to each other forever.

**Fix.** A recovering server without a leader first sends the answer that it gave before it had a floor. A restart would cause the
same answer, because no floor is stored, so the receiver's rules are unchanged. `RecoveryModel` was extended by that message
only afterwards, and [found no violation](model-checking.md#falling-floors-and-forced-recovery).

**Test.** `RecoveryTest.floorFallsWhenItsOnlyHolderLosesItsDisk` in `raft`.
