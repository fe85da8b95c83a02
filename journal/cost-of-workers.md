# What the workers cost a server

**Question.** On separate machines, workers' I/O is the largest part of a server's CPU time, the leader keeps its workers under overload, and 50,000 workers take 35 to 55 s to join.
Several timeouts of 40 to 50 ms add messages, and one machine has neither the latencies nor the cores to show which of them expire. Which messages does a change cause there, and what limits the join?

## Messages

`mixed-wave` on five servers of 8 vCPUs, one run at each rate, from `tiller_worker_messages_total`. Sums over the servers, a second.

| | 2,000 changes/s | Saturated, 5,284/s |
|---|---|---|
| Assignments | 25,500 | 67,500 |
| Those of the leader | 3,800 | 13,800, as many as a follower |
| Reports; their answers | 14,000; 13,400 | 29,300; 22,100 |
| Renewals; grants | 4,250; 4,250 | 4,600; 4,600 |
| Cores of the workers' loops | 2.4 | 4.5 |

A message costs about 35 µs, and the profile is flat: 24% in system calls, 17% in TLS, 13% in building assignments. So only fewer messages help.

**Under load every standby sent every assignment.** It [waited 40 ms](deferred-standby-assignments.md) for the worker's report, which a loaded cluster cannot record that soon. So the saving ended just when it was needed,
and the copies added to the load that caused them. At 2,000 changes a second, half of all assignments were such copies or stops, which were never deferred.

| Option | Verdict |
|---|---|
| A longer fixed delay | Every start behind a faulty primary would pay it, also in an idle cluster |
| A multiple of the server's own commit latency | The leader has no workers' batches to measure, and the primary's queue and the task's own start are missing from it |
| The median latency of all starts | Two of the three primaries that a standby sees may be faulty |
| Drop the answers to reports | They are what reveals a silent primary within 50 ms |
| **A delay that grows while over an eighth of the starts are late behind the best primary, the server's own workers included** | One healthy path keeps it at 40 ms. So does a light load |

Only tasks without a predecessor count, because the others wait for a program's exit. Stops are now deferred too, which removed a case.
A task that takes longer than the delay to exit still gets its stop from every server, so slow programs save less than the simulated ones.

**Cost.** Behind a faulty primary, a stop arrives 50 ms later than before, and under a heavy load a start waits for the longer delay, until the worker has moved.

## The leader's workers

N1160. The leader had 450 to 750 primaries of 8,000 at 2,000 changes a second, and 1,100 to 2,300 at saturation. A worker sends a late report to its standbys, and moves to the one that answers first.
The leader forwards nothing and applies first, so it won whenever it took part, whatever the primary's health. Its answer now ends the wait, but the race continues among the others.
A takeover after a fault may still choose the leader, for 5 s.

## The join

The benchmark added one rack at a time, and waited for its fleet to issue the certificates: 1,500 workers a second, whatever the servers did. Their handshake threads were less than half busy. It now starts all workers at once, and logs how long they take.

A handshake costs a server 1.8 ms: 47% for the JDK's check of the certificate, and 12% for the post-quantum key exchange. Netty's OpenSSL provider always calls a Java trust manager, so that was left as it is.

## The next question

Do these changes hold on separate machines? What do a power loss of the leader, lists and metrics cost at 50,000 workers, and what limits `target-wave`, which has never run at full size?

**N1161.** All at once, 8,000 workers took 39 and 95 s to have all their connections, and 50,000 took 99 s, on very slow hosts. Standbys competed with other workers' primaries, and two failed handshakes delayed a standby by up to 96 s.
The first standbys are now spread over 0.4 ms for each worker, and a success ends the long backoff. 8,000 workers then had leases after 4.1 and 4.6 s, and standbys after 14 and 17 s; 20,000 after 24 and 52 s; 50,000 after 68 and 91 s.
**The target of 15 s is missed**, and adding racks one by one had taken only 33 s. In the last run all 5,000 workers of one fleet host timed out on their first handshake, so the hosts are part of it. The accept queue of 512 also overflows.

## Result

One run of each, on different machines, with other changes in between.

| | Before | After |
|---|---|---|
| 2,000 changes/s: assignments a second; cores of the workers' loops | 25,500; 2.4 | 19,600; 2.1 |
| Saturated: assignments for a change; µs of those loops for a change | 12.8; 840 | 7.8; 550, with four servers that had workers |
| The leader's primaries of 8,000, at 2,000 changes/s | 450 to 750 | 300 to 900 |
| The same, saturated | 1,100 to 2,300 | 70 to 2,100 |

**The leader still collects workers.** The race was one cause, but the counts show no gain from its fix. Under overload followers lag or are reported, the leader offers to take over, and its offer is usually the first.
`LeaderOffloadTest.workersOfALaggingFollowerMoveToOtherFollowers` is expected to fail. Offering later on the leader is untried. A renewal is no cheaper, and the simulated workers are cheaper only by the messages that they no longer get.
