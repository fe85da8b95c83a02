# N700: the client drained its backlog at ten requests a second

**Found by** an independent tester (a model). Three of five servers paused for 1.5 s during a burst of 6,000 writes. Afterwards the cluster was idle, the client got
10 acknowledgements a second for 8 s, and 1,595 writes failed.

**Cause.** A resend after a 429 shared the upper half of the [retry balance](client-window.md) with hedges, and failovers could empty both halves. Its success earned 2, so that a
backlog would double its rate in each round trip. But those deposits went into the lower half, which it could not spend. It took 500 resends at the minimum rate, or 50 s, to reach the threshold.

## Options

In the harness of `DispatcherTest`, with a timeout of 15 s. *Drain* is the time until 2,000 requests have ended after an outage has emptied the budget. The servers hold 250 at once and answer in 100 ms, so 0.8 s is the floor.
*Overload* is the attempts in 3 s, at 10,000 requests a second against a capacity of 5,000. *Refused* is the resends of 30,000 reads that all get 429.

| Version | Drain of writes, reads | Overload: writes, reads | Refused |
|---|---|---|---|
| 0.3.0 | 11.3 s, 15 s; both end by timeouts | 14,160, 39,425 | 1,038 |
| A: a refused request may use the whole balance | 1.40 s, 1.42 s | 14,160, 40,424 | 2,038 |
| B: A, and a refused write is not charged, since the window bounds it | 1.37 s, 1.42 s | 14,160, 40,424 | 2,038 |
| **C: refused requests have a balance of their own** | 1.37 s, 1.50 s | 14,160, 39,425 | 1,038 |

All four answered the same numbers under overload: 13,588 writes and 14,510 reads. With answers in 10 and 300 ms, C drains the writes in 0.25 and 3.3 s.

I expected B to be clearly faster than A, as it skips the doubling. It is not: the window, which a refusal also lowers, recovers no faster than the balance.
B also leaves reads and a registry's refusals, which have no window, to the budget, so it removes no mechanism.

A is one line, but gives up the reserve. Calls take tokens oldest first, so thousands of refused reads, or of writes whose registry is down, would take each one before
a write that has to leave a failed server. That was reasoned, not measured. C keeps the reserve and has no threshold between a deposit and its use. Its price is a bound of two tenths instead of one, when
faults and refusals last at the same time.

**A first test showed nothing.** It let the servers refuse the backlog right after the outage. The budget was empty by then, so few requests were sent and got the 429, and the rest drained as failovers.
The refusals must hit requests that the budget does not hold back: first attempts.

**Tests.** `DispatcherTest.refusedBurstDrainsAtTheServersRateAfterFailuresHaveEmptiedTheBudget` failed on 0.3.0 for reads and writes. The tester's script on real processes failed in its second
round before, and passed six rounds after: each burst took 3 to 4 s, pause included, and no write failed.

**Not changed.** Those rounds had 2,200 to 5,600 hedges for 6,000 writes, as before.
