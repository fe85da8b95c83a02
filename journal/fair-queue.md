# One fair queue

## Problem

Version 0.2.0 had one first-in, first-out queue for all users' commands, lanes by cause for reconciliation, and turns by client for reads.
On three servers, 3,600 connections of plain writes delayed another namespace's small job by 5.6 s.

## Options

None of these was built and timed; they were rejected by reasoning.

| Option | Why not |
|---|---|
| Rate limits for each token | Capacity that a token leaves is wasted, and the right rate depends on the cost of each request |
| Deficit round robin | It needs an item's cost before it serves it, and a new flow waits for a whole round. Most of a job change's cost, its plans and reports, comes later |
| Shuffle sharding into a fixed number of queues, as in Kubernetes | It bounds memory for an unbounded number of flows, but lets flows collide. Tiller's flows are bounded by its namespaces and tokens |
| Start-time fair queuing on two levels | Chosen |

A flow's virtual time advances by its cost over its weight, whenever that cost becomes known. A flow that was idle starts at the present
virtual time, so a light user's request is next in line, and nobody saves credit. Charges that arrive while nobody competes would grow
into a debt that starves the flow later, so the debt has a bound.

A bounded queue accepts every item and then drops one of the longest flow. Refusing the arriving item instead would give 429 to whoever comes next, not
to the flow that filled the queue.

## Skipping bulk work

While the leader's bounds on bulk work were reached, each poll walked past every flow that had only bulk items. Those flows are served least, so they are first in the order.
In [workload 9605](workload-search.md), 77 rounds spent more than 2.5 ms in their polls, on cold code; the median one took 5.3 ms for 156 polls.

| Option | Verdict |
|---|---|
| Count the skipped flows as work | Not built. It bounds the round, but each small step stays as slow |
| A second queue for bulk work | Not built. A flow would have two shares |
| **At each level, keep the members that have only bulk items in a second ordered set** | Chosen. A poll that accepts bulk work merges both sets, so the order of flows is unchanged |

One small job took 11,934 operations beside 64 such flows and 46,453 beside 640. `StepBoundTest` now limits that growth to 1.5 times.
