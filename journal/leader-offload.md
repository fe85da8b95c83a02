# The leader hands over its workers and clients

## Problem

The leader served a fifth of the workers and of the requests, like any server. That took 1.1 to 1.4 of its cores, and its replica thread
[waited for a processor](where-the-time-goes.md) 15 to 17% of the time. Its failure also moved a fifth of the workers and requests at the worst moment.

## Options

| Option | Verdict |
|---|---|
| A threshold on the leader's load | The move lowers the load, so it needs hysteresis, and it happens in the middle of a wave |
| The leader closes its workers' connections | Handshakes at each election, and the others may lack the descriptors |
| **The leader is a standby while two other servers serve** | No connection opens or closes, so no limit can be reached and no worker is left without one |

With one other server the rule would give that server all the load, so it is off. It begins 2 s after the election, when the backlog should be gone.

**Workers.** The request is a field of each grant. A new status for all connections would cost the new leader thousands of writes at once; with grants the moves spread over the 2 s between renewals.
A worker that came to the leader because its primary was late stays for 5 s. Otherwise, with three servers, it would return to the slow follower every 2 s.
The order in which standbys are replaced ignores the request. If it did not, a worker would close its connection to the leader, and open it again as a preferred one.

**Clients.** Each successful response of the leader has `Tiller-Prefer-Other: true`. The Java client then sends that server only a readiness probe each second, unless it is hedging or the others fail.
My first version let the preference expire after 1 s instead, so a dead leader got a share of the requests one second into its failover's backlog.
I blamed that for 14 refusals in `FailoverBacklogTest`, wrongly: with probes there were 32. They came from [an uneven backlog](bug-N891-burst-of-one-job-waits-many-turns.md#an-uneven-backlog).
Nothing is refused or redirected, so other clients and load balancers work as before.

## Result

[At full size](gateway-shards.md#at-full-size) the leader's HTTP fell from 410 and 486 ms a second to 57, 235 and 47. Its loops for workers fell only from about 900, with the gateway thread, to 580 to 710.
So it probably still had over half of its primaries 15 s after the setup; I did not count them. The setup overloads the cluster, every late report goes to the standbys too, and the leader often answers first (N980).
Such a worker then stayed for 20 to 60 s. It now stays for 5 s, which was not enough on real machines; see [cost-of-workers.md](cost-of-workers.md#the-leaders-workers).

## Cost

Each of four followers has a quarter of the primaries and requests instead of a fifth, and each of two has half instead of a third. Every request is forwarded, where a fifth were not.
The leader still sends small launches and stops as a standby.
