# L4: `--survivors` beside a live majority that is cut off (fixed for contact during the hold)

**Found by.** A fault run of an earlier version, after which it was recorded as a limit.

**How it shows.** Servers 4 and 5 are cut off, and recovered as the survivors while 1 to 3 keep running. Both sides have a leader, and
after the hold each can run a copy of a slot.

**What is fixed.** The survivors' hold ran out although the partition had healed and they heard the former leader, which was granting
leases. Their leader now starts an unfinished hold anew each second in which it or a follower hears a leader of another epoch. At first a follower did not count:
on real processes the hold then ended while only the follower heard the former leader, and now it lasts. That stops no server and no
task, and `release-hold` overrides it. A hold that has ended is not imposed again: the former cluster would start its own copies regardless.
A worker cannot show that the former cluster still runs, only that it once did, so nothing is fenced through workers.

**Why no more is possible.** While the partition lasts, each side sees what it sees in a run in which it must serve: the survivors see three
destroyed machines, and the majority sees two. No message tells the runs apart.

Stopping one side at the first contact, between servers or through a worker, breaks another promise:

| The side that stops | The run that this breaks |
|---|---|
| The earlier epoch | A mistaken `--survivors 5` on one cut-off server, or one worker that followed it, would stop four healthy servers (P5) |
| The later epoch | Lost servers that return with their old data would stop the recovered cluster, which holds the later writes |

Both sides have acknowledged writes by then, and only the operator knows which to keep. So they refuse each other and report it, in
`tiller_log_forked_peers` and as `history_forked` repairs, and a worker never returns to the earlier epoch. The cases with contact at the
start are closed: [K3](bug-K3-former-majority.md) and [O18](bug-O18-recovery-of-a-removed-server.md).

**Tests.** `RecoveryScheduleTest.holdStartsAnewWhileTheFormerClusterHasALeader` and `holdStartsAnewIfOnlyAFollowerHearsTheFormerLeader` show the fix. `ForkTest.forcedRecoveryBesideACutOffMajorityLeavesOneLeader` is expected to fail.

**Cost.** A hold lasts until the former servers are stopped or `release-hold` is run. One survivor that falsely reports a former leader prolongs it in the same way.
