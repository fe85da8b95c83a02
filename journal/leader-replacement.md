# Replacing a faulty leader in time

## Problem

Four simulator seeds at `3d02ebf` let a healthy worker's lease of 10 s lapse while only a minority of the servers was faulty (P5).
A worker renews every 2 s, so the servers have about 8 s to get a leader that works.

Each seed was replayed at that commit with prints of the stall detector's inputs, and of every campaign. Each suspected cause was then
fixed *alone* in that commit, and all four seeds were run again.

| Fix, alone | 1259488 | 7027466 | 1101327 | 1321162 |
|---|---|---|---|---|
| Lag does not restart the stall timeout | passes | passes | fails | fails |
| A recovery query does not restart the election timer | fails | fails | passes | fails |
| A stuck apply thread campaigns last, and transfers | fails | fails | fails | passes |
| A rejection of the leader is repeated each second | fails | fails | fails | fails |

## Causes

**The leader's fault made its judges abstain.** A follower that lagged while its index advanced restarted its timeout for the leader, because it
could be at fault itself. A leader with loss or jitter makes every follower lag like that. In 7027466 renewals waited 5.3 s, while
the timer of neither follower passed 1.2 s for the last 3.5 s of that. A backlog of 32 entries restarted the timeout too, and under load one burst of
retransmitted entries is such a backlog.

| Option | Result |
|---|---|
| Abstain only beyond a lag in entries | Not built: under load a lossy leader causes any lag |
| Never abstain | Not built: followers that are short of CPU would replace a healthy leader |
| Leave out only the time with an apply backlog | Chosen |

A follower that lacks entries need not abstain. Replacement takes a majority, and each majority has a server that holds every committed entry.

**Term changes without a candidate postponed the election.** A recovering server that finds no leader advances the others' term, which restarted their
election timers. In 1101327 two servers did that 1.9 s apart, each before the timeout, and no healthy server campaigned for 6.8 s. The timer now
continues through such a term. The timeout was that long because the seed's ticks come every 45 ms, as on a loaded server, and the core counts at most 20 ms for each.

**A server with a stuck replica thread won.** Its consensus thread still ran, and it alone held the deposed leader's last entry. It would have
transferred the leadership only with a backlog of 500 entries, which a leader that proposes nothing never reaches. The others waited 4 s for it, as the
third leader in a row. Now the time without progress counts, whatever the backlog, and from before the election.

Two relatives were found by reading, and fail their tests at `3d02ebf`:

- **Two faulty servers alternated.** Voters campaign in the order of their ids, without the leader that has just failed. So servers 1 and 2 replaced each
  other, with a timeout that doubled. A server that has lost its leadership now campaigns last for 10 s. Seed 10804817, at a later commit, showed this sequence too.
  If all servers have led within 10 s, an election starts 20 ms later for each voter.
- **Followers rejected the leader out of phase.** A rejection lasts 2 s and was repeated after 4 s, and an election needs a majority of them at once.
  The gap was for the earlier consensus library, whose rejection also blocked the leader's entries. A rejection is now repeated each second.

`LeaderReplacementTest` has a case for each, and `ElectionTest` for the timer.

To look for further causes, a temporary variant of the simulator kept a healthy quorum in every seed, and injected 4 to 23 faults, all into the minority's servers.
A lease lapsed in 2 of 5,000 seeds at `3d02ebf`, and in none of 17,000 with the fixes.

## Wrong guesses

- The earlier note blamed a stuck replica thread for both 1101327 and 1321162. It was right only for the second.
- In 1259488 the out-of-phase rejection is visible in the trace, but fixing it alone does not save the lease.

## Left for later

[The health table](health-table.md) has since dealt with both.

- A server's report that the leader is slow counts only while that server serves, and a very slow leader takes its followers out of service. In 1259488
  that and the 10 s of grace after a start delayed the exclusion by 4 s. The stall timeout covers the lease, but not the jobs' latency.
- A transfer holds proposals for up to 1 s, and never succeeds if the round trip is longer. The followers then replace the leader as stalled.
