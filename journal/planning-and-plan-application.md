# Splitting planning from plan application

**Decision.** Any caught-up server chooses workers, from its own snapshot. One thread on the leader
reconciles jobs, checks each placement against everything it has proposed so far, and commits what
passes. Whatever is left goes to a planner again; the leader itself never searches.

## The problem

Searching for a worker is the part of scheduling that can run in parallel. Promising a worker's
capacity cannot: two promises of the same core must be ordered somewhere. Every large scheduler draws a
line between the two. The designs differ in what crosses that line, what counts as a conflict, and who
pays when a planner is slow or wrong.

The sources are Nomad's source at `aa026cc`, Kubernetes's scheduler cache and documentation, and
Kafka's controller. For Omega and Borg they are abstracts, quoted passages and reading notes, not the
complete papers.

## How others do it

**Nomad.** A broker on the leader holds evaluations, at most one outstanding for each job. Scheduler
threads on all servers pull them, wait for their replica to reach the evaluation's index, plan on a
snapshot and submit the plan. One applier on the leader rechecks each node against the state plus the
uncommitted plans, drops the nodes that fail, and commits the rest; the scheduler refreshes and tries
again, up to five times for a service. The weakness is the pull: a request for work says nothing about
how far behind its replica is. A lagging server takes an evaluation, waits 5 s and returns it, and the
redelivery delay (1 s, then 20 s) is charged to the job. Two such servers in a row cost 31 s.

**Omega.** Several schedulers each see the whole cell and commit transactions against shared state. Its
simulations compared the ways to detect a conflict. Rejecting any machine that had changed caused two
to three times the conflicts of rejecting only overcommitment, and all-or-nothing commits about doubled
them.

**Borg.** The search is made cheap in three ways: identical tasks are scored once, scores are cached
until a machine changes, and a random scan stops after enough feasible machines. Without them,
scheduling a whole cell went from hundreds of seconds to more than three days.

**Kubernetes.** The scheduler counts a pod against its node as soon as it has decided, before the
binding is confirmed, and takes that back on failure. It scores a share of the nodes that falls as the
cluster grows, to 10% at 5,000.

**Kafka's KRaft controller** is not a scheduler, but solves the applier's half. One thread decides
against records that are not committed yet, in a versioned store that it can revert on losing
leadership. The log holds the resulting records, not the requests.

## What Tiller takes from each

| From | Taken | Changed |
|---|---|---|
| Nomad | Planners on every server, one serial check on the leader, partial commits, one outstanding evaluation for each job | The leader pushes evaluations, and only to servers that it knows are caught up. A timeout counts against the server, never the job. |
| Omega | A conflict is a placement that no longer fits, not a worker that changed. Placements commit one by one. | |
| Borg | Random sampling, and cached feasibility | Results are cached per constraint and attribute value. Scores are not cached, since one is two multiplications. |
| Kubernetes | A planner counts its own pending placements | They expire, and are dropped before a task is called blocked. The sample has a fixed size. |
| KRaft | Deciding against uncommitted state, and effects in the log | The state is immutable, so the optimistic view, a snapshot and a rollback are each one reference. |

Three choices go further than these.

**Planners only choose workers.** A Nomad plan holds a job's whole reconciliation, so it is only as
right as the planner's snapshot. A Tiller evaluation holds resources, placement rules and a count, and
its plan is a list of worker ids. Stops, replacements and rollouts are decided on the leader's tip. A
planner therefore never waits for the job's own entry to apply, and a stale or repeated plan can at
worst name workers that fail the check.

**The second attempt is local.** Returning a conflict to a remote planner costs a round trip, so it goes
to the leader's own planner thread, without the workers that were refused. At first the controller made
that attempt itself, on the tip, where no conflict is possible. That put every expensive search on the one
thread that all jobs need; [blocked-jobs.md](blocked-jobs.md) describes what replaced it.

**Planner and controller share `Fit`.** If the two disagreed about a worker, it would be chosen and
rejected for ever. Nomad has an optional tracker that makes such nodes ineligible.

## The cost

Reconciliation runs on one thread, and only the search scales with the servers. The search turned out
to be cheap, about 1 µs for a task that fits ([placement.md](placement.md)), so a remote plan adds a
network round trip to save the controller a few microseconds for a typical job. Remote planning pays for
large jobs and expensive constraints; for a small job, planning on the tip should be faster. That follows
from the figures above, and was not measured.
