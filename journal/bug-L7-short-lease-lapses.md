# L7: a lease below 10 s could lapse while only a minority was faulty

**Found by** an independent reader of the documents (a model), which admitted the limit.

**How it showed.** With leases of 5 s in place of 10 s, 3 of 8,000 simulator seeds lost a healthy worker's lease. So did a directed test in which the leader
ignores renewals and its successor drops them. Over 12 directed settings with leases of 5 and 7 s, 45 of 144 runs lost a lease.

**Causes.**

1. A task with a lease of 5 s gets its stop signal 2.4 to 4.2 s after a fault begins. Each stalled leader took 2 s to replace.
2. A leader that rebooted before its followers found it silent was replaced only after their election timeout. That is longest after a start, and coalesced ticks stretch it to about 3 s.
3. In seed 41002075 of a variant with only such leases, the rebooted leader's recovery raised the term just after its followers had voted. They waited for that timeout again.

**Fix.**

1. While any task has a lease below 10 s, the first two stalled leaders in a row are replaced after 1 s. Every server reads that from its own state, so it covers workers of every version.
2. A recovery query from the leader of the current term counts as the loss of its connection.
3. An election that such a query voids is repeated after 150 ms.

With the first fix none of the 144 runs lost a lease, and 1 of 5,000 random seeds did. The second cause was a wrong guess at that seed, which still failed with its fix.
With all three, none of 2,000 seeds failed, that one included. A timeout of 0.7 s was no better: 2 of the 144 runs failed.
Renewing on a standby connection was not built, because the delay is in the leader's replacement.

**Tests.** In `LeaderReplacementTest`, `shortestLeaseOutlastsAFaultyMinority` and `leaderThatRebootsBeforeItIsFoundSilentIsReplacedAtOnce` failed without their fixes.
So did `ElectionTest.electionThatARecoveringServerVoidsIsRepeatedWithoutATimeout`.

On five real servers, the `encoder` threads of the leader and of its likely successor were stopped with `ptrace`, so that they sent heartbeats and committed nothing. With two such leaders in a row, a write took 5.3 s before
the fix (two trials) and 2.2 to 2.3 s after it (three). The one task with a lease of 5 s kept running in both builds, so that shows the shorter stall, and no lapse. The other two causes were not run on real processes.

**Cost.** The time to replace a dead worker's tasks is unchanged. One task with a short lease makes the whole cluster replace a leader that is stalled for 1 to 2 s, which it would otherwise keep.
