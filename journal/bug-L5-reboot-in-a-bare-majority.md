# L5: a reboot within a bare majority ends the quorum (required by P1)

**Found by.** A review of the documents (a model), which admitted it as a limit.

**How it shows.** Server 3 of three is down, and server 2 reboots. Servers 1 and 2 elect no leader until server 3 returns, or until
`tiller cluster recover --trust-disk`.

**Why no fix is possible.** Take a second run: server 1 is cut off, servers 2 and 3 commit a write in a later term, server 3 fails, and server 2
boots from an image from before that term. If server 1 heard nothing for as long in the first run, as during a reboot, then servers 1 and 2
have the same files and messages in both. Electing a leader loses the write in the second, so they must wait in both. Only a counter that
survives a reboot and does not roll back with the disk could tell them apart, and an ordinary machine has none.

**Tests.** `RecoveryTest.rebootBesideADeadServerWaitsUntilItsDiskIsTrusted` shows the wait, and
`rolledBackServerElectsNoOneWhileTheOtherHolderIsCutOff` shows what it protects.
