# Failover

These figures are from SOFAJRaft. [The consensus core](consensus-core.md#failover) keeps the timer's rules.

## Problem

A task may start at most 1 s late when the leader dies, which leaves well under 700 ms for Raft. But
the same defaults must cause no false election with five servers on 2 cores. With JRaft's own timer,
300 ms gave commit gaps of 316–612 ms and lost the leader during warm-up on 2 cores in one run of
three; 1,000 ms was stable and too slow. That timer also fires at random intervals and only then checks
the silence, so detection takes between one and two timeouts.

## Design

`ElectionTimer` replaces that timer.

1. Silence is counted in ticks of the event loop that receives the heartbeats. A pause of the
   follower itself adds at most 20 ms.
2. The timeout is three times the worst recent delay, from 300 ms to 2 s.
3. A closed connection to the leader ends the wait. The pre-vote still applies, so one broken
   connection deposes no one.
4. Voters campaign 30 ms apart by id, and granting a pre-vote defers the voter's own campaign.
5. The leader's quorum check has its own timeout of 2 s. JRaft derives it from the election timeout,
   but nothing here relies on a leader lease.

## Results

The longest gap between commits on any remaining server, with five bare log processes on ZGC. The
machine was shared, and its load average (32 cores) is given. An election took one term unless noted.

| Event | Entries/s | Gaps, ms | Load | JRaft's timer at 2,000/s, measured earlier |
|---|---|---|---|---|
| SIGKILL | 1,000 | 171, 178, 192, 219, 299 | 29 | 316–612 |
| SIGKILL, without rule 3 | 500 | 483, 485, 514 | 98 | |
| SIGSTOP | 1,000 | 339, 350, 379, 403, 427 | 43 | 333–567 |
| Isolation | 1,000 | 342, 346, 358, 358, 365 | 82 | |
| Transfer | 1,000 | 40, 53, 54, 58, 220 | 99 | 20–106 |
| Stalled disk, handover after 1 s | 1,000 | 35, 35, 41, 45, 58 | 70 | No handover |
| SIGKILL, 10 ms round trip | 200 | 395, 469, 667 (two terms) | 186 | |
| SIGSTOP, 10 ms round trip | 200 | 427, 583, 647 | 191 | |
| Transfer, 10 ms round trip | 200 | 120, 122, 166 | 174 | |

The 10 ms came from a delaying TCP proxy. After SIGKILL, most of the gap is probably the kernel freeing
the heap before it closes the sockets, which took about 200 ms with ZGC in an earlier test.

## False elections

Runs of 30 s from a cold start at 200 entries/s, while the load average rose from 60 to above 200.

| Setup | Last term in each run | Longest gap, ms |
|---|---|---|
| 2 cores | 1, 1, 1 | 282, 279, 1,790 |
| 2 cores, without rule 2 | 1, 1, and one run that never elected a leader | 534, 344 |
| 10 ms round trip | 1 | 115 |

**A wrong guess:** rule 2 was expected to be what prevents false elections on 2 cores. Without it there
were none either, even with a gap of 534 ms: all five servers starve together there, and rule 1 does not
count that time. The run without a leader came at the peak of the load, and its cause was not
established. Rule 2 stays for a leader that is slower than its followers, which these runs do not
isolate. Its cost is a slower failover for a few seconds after a start or a stall.

## Inside the whole server

One `tiller-bench replay` of the wave at a tenth of full size, with four faults. The load average was
55 to 85, and start latency reached 1.8 s before the first fault, so these figures are not comparable
with the targets. There were no violations, and exactly one election for each leader fault.

| Fault | New leader after | Worst start latency | Serving again after the restart |
|---|---|---|---|
| Leader paused | 600 ms | 1,381 ms | 0.8 s after resuming |
| Leader killed | 405 ms | 762 ms | 13 s |
| Follower killed | | 372 ms | 18 s |
| Follower wiped | | 497 ms | 20 s |

The largest gap is the restart. The killed leader took 4 s to start the JVM, 1.5 s to start JRaft and
7.5 s to apply the log on a cold JIT; the wiped follower spent 1.8 s in recovery. No server had taken a
snapshot, because the log stayed below 24 MiB, so each replayed the whole log. More frequent snapshots
would shorten that. But JRaft keeps the log only back to the previous snapshot, so they would also
shorten the lag that a follower can make up without one. Separating the two was not built.

## A stuck controller

A leader whose controller thread is stuck still sends Raft heartbeats. Replacing it after 2 s of
unapplied requests gave a worst start of 4.8 s, against a target of 3 s: 2.5 s without a leader, and nearly
as long to work off the backlog. That thread also sends the leader's status, so a stuck leader is silent,
and one that is only slow is not. A silent leader is now replaced after 0.7 s, unless one was replaced in
the last 10 s. With that, and the fix for [starved priorities](large-jobs.md#starved-priorities), the
worst start was 1.2 and 1.5 s in one run on each of two machines.

## Rejected

Starting an election through JRaft's `TimeoutNow` when the connection closes skips the pre-vote, and
needed extra terms in 9 of 15 trials.

## The status after a transfer

A follower acknowledged a transfer as soon as it knew the new leader, but published that leader only with its next periodic status. So the next read could name the former
leader, which `ServerLifecycleTest` showed intermittently, and at once with six transfers between the other two servers.

The follower now changes the leader in its published status first. Broadcasting a whole status at that point was the other option, and was not built: it would also move
the status timer and send attestations. Another server can still name the former leader until the new one's status reaches it.
