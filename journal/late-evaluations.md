# A former leader's late evaluations

## Problem

On ten machines, a leader that lost 15% of its packets gave a slowest start of 1,091 ms, and of 2,142 ms in another run. No acknowledgement took over 214 ms.
In the first run the three slowest starts were of one change, acknowledged after 38 ms, and began together through three gateways. So the wait preceded the placement.

## Cause

A planner kept the evaluations of one term, and emptied its queue for a request of any *other* term. TCP delivers a lossy leader's last messages 200 ms or more late, which is
when its successor has just sent a backlog of evaluations. One late request then discarded those that were queued.

The quick planner's requests are repeated after 30 ms. A request that it has passed to the thorough planner is repeated only once that server has finished no such search for 250 ms,
or after 10 s. So the wait is longer on a busy cluster.

| Simulator: three searches are queued when the late requests arrive | Before, ms | After, ms |
|---|---|---|
| No other job changes | 486 | 3 |
| A job of 1,000 tasks follows every 60 ms, for 2 s | 2,369 | 4 |

A planner now ignores a request of an earlier term while it has queued ones. `PlanningTest` has the first row's case.
**The match with the real runs is an inference** from the symptoms. Their logs do not record discarded requests, and the fault has not run on ten machines since.

| Option | Verdict |
|---|---|
| Compare with the log's term on receipt | Built first, and replaced: that term is published once per tick, so a late request could pass for 10 ms |
| Ignore every request below the highest term seen | Not built: one wrong term would stop a planner for good, the leader's own too |
| Repeat a deferred evaluation on a timer | Not built: it would repeat the longest searches under a backlog |

## Wrong guesses

- **A plan timeout of 1 s.** There is none.
- **A lost report**, which waits for the next grant. That does not explain tasks that start together. The search did show that the simulator dropped the id and position of
  every report, so its workers never saw an acknowledgement and hedged each report. It now keeps both.
- **A job that the new leader's scan overlooks.** Every change of a spec or count marks its job as unsettled.

24 simulated runs with a lossy leader, 200 workers and 500 changes a second had no start over 281 ms, even before the fix. Their jobs have one task, and need no thorough search.

## The other long waits between a commit and a start

From reading the code. Only the last row has shown in a run.

| Wait | Length | When it applies |
|---|---|---|
| A deferred evaluation or its plan is lost | Up to 80 ms; formerly 250 ms to 10 s | One of the two connections between two servers closes with the message in it. Evaluations and commands are now repeated whenever either server changes its connection |
| A worker hedges a report, or a request for secrets or launches | 50 ms to 1 s | Over 500 ms only after two answers in a row that each took over 167 ms |
| A worker requests a launch again | Four times its last timeout, up to 4 s | None of its gateways has answered |
| A worker repeats a report | Until its next grant, about 2 s | No gateway has applied the report or its hedged copies |
| A gateway holds a report | Up to 1 s | Its state trails the worker's. The hedge uses another gateway |
| A worker connects again | Up to 5 s | All its gateways have failed, as when two fail [within 12 s](redundant-paths.md#replacing-connections) of a third |
