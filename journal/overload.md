# Overload

## A collapse under overload

At ten times capacity on one 8-core machine (`overload --scale 0.1`), no lease expired, but 100,000
changes took 180 s in one run and over 330 s in another, and for up to 20 s no answer arrived at all.
The design had a fixed limit of 1,024 writes per server, and I had assumed that this bounded the
leader's queue. Reading the code showed three reasons why it did not help:

- A server sends an undecided command again each second, and the leader queued every copy. It then
  decided copies of commands that had long timed out.
- 5,120 accepted commands at a few hundred a second wait longer than their 5 s timeout. They timed out,
  were applied anyway, and their retries took the freed places.
- Each blocked job searched for preemption victims, at about 3 ms a search.

Now the leader queues a command once and skips one that is no longer resent. A server's limit falls by
one for each answer that takes over 1 s and rises by one for each faster answer, so the excess gets 429
at once. Searches for victims are limited to one a tick after a burst of 20, highest priority first.

The three went in together. One run on 8 cores of a busy machine then finished in about 80 s, and every
5 s interval had at least 1,800 answers. The rate rose from 500 to 3,000 a second during the run, which
suggests that seven JVMs on 8 cores were also waiting for their compilers.

## Leaders replaced in turn

With the machine starved of CPU (load average 70 to 200), servers paused for 1 to 2 s, the 2 s stall
rule deposed each new leader before it had warmed up, and 68,369 leases lapsed although a quorum was
up. From the second replacement within 10 s the timeout now doubles, up to 8 s, and a step of the
controller does half as much before it looks at renewals again. The starved run was not repeated.

## Catch-up

On separate 8-core machines under the full wave, a restarted server needed 33 s to catch up from its
own log, and an empty one 13 s in all, because it got a fresh snapshot. Replay was barely faster than
the log grew. Three changes, not measured one by one: the log's thread is woken once for 16 entries,
it parses entries while there is a backlog (parsing was 27% of apply), and the gateway is not woken
while it has no workers. A snapshot is also due after 20,000 entries, since a whole-cluster restart had
replayed 80,000 small ones for 9 s of a 20 s lease.

That was not enough; [catch-up.md](catch-up.md) has the next step.

## The client's part

Each call backed off by itself, which failed in three ways.

- During a quorum loss, 4,096 waiting calls retried every 300 ms: 480,000 retries, on a machine that
  needed its cores to restart three servers. While every server is avoided, 20 retries a second now pass,
  and the others wait for a readiness probe. The same scenario then had 24,000.
- After 429s, the last calls of `fleet-start` slept for up to 2 s beside an idle cluster: the p99 was 9.8 s and
  the maximum 11.2 s. A success now sends the oldest refused call at once, and the two differ by 0.1 s.
- That alone made things worse on a slow host. Each success also let a new request in, which was refused
  several times before its turn: 55,000 refusals for 40,000 jobs. New writes now queue behind the refused
  ones, and only the first in the queue retries on its timer.

That queue then stopped the `overload` scenario for good after 309,502 answers, with the cluster idle. Each
call waited for its whole timeout, so the first in the queue was always one that had just expired, and
nothing was sent. Now a call fails as refused once less than a quarter of its timeout is left, and the first
is chosen after that.

## Renewals behind reports

One `quorum-loss` run at full size, on a host that withheld 644 CPU-seconds from the machine, stopped
2,476 healthy tasks. They had started after the quorum's return, and their leases expired 16 s later.
A gateway kept one queue of sessions, and sent each session's renewal together with its reports. After the
outage two gateways held all 250,000 reports of expired leases, and then as many of starts, so a renewal
waited for every report before it. Renewals now have their own queue and take up to four fifths of each batch.
A unit test holds that order; the cause was inferred from the code and the times, not traced.

## A full cluster

In `overload`, a job's changes wait for one another while new jobs do not, so the cluster fills up. The leader
then answered about 3,000 requests a second, against about 7,500 before the client queued its writes. A profile
put 58% of its thread in planning on the tip, half of that in the search for victims, and 25% in waking blocked
jobs, which overlaps it.

A woken job fits only on the workers that freed capacity, so it is now planned among those, without a new
explanation or search for victims. Waking fell from 25% of the thread to 7%. In a loop without I/O on a full cluster, a change took
192 µs instead of 210. The real run was no faster (2,861 changes a second, beside other load): new jobs
that fit nowhere still cost 16% for the scan of all workers and 28% for victims. Fewer searches would raise the
rate and delay preemption by as much, so they stay at one a tick.

The checker needed over 11 minutes for that run's 107,433 preemptions, because it visits all 4 million expectations
for each second. In parallel it needs about a minute. The run had 72,354 answers of 429, no expired lease and no violation.
