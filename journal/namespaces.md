# Namespaces and quotas

## Problem

One team's deploy token overwrote another's database job, and its `priority: 1000` preempted every service. Names, tokens and
priorities were all global.

## A namespace is a prefix of the name

The state knows a job as `routing/planner`, or as `planner` in `default`. The alternative was a key of two parts. That would have touched every map,
queue and message that holds a job's name, the stored records with their digests, and the worker protocol. With the prefix,
the scheduler, the gateways and old workers are unchanged, and old snapshots need no migration. Names could never contain a slash.

The price is at the edge: the API must refuse a slash in every name that it qualifies, or `GET /v1/jobs/billing%2Fledger` would cross
namespaces. One class does that, and a test calls every operation in the OpenAPI document with another team's job, task and worker.

A token without a list could mean "all" or "default". For a token that predates namespaces, "all" would give every existing deploy
token the run of each new team's jobs, which is the original fault. So a new token stores `*` explicitly, and an empty list means `default`.

## The quota is checked at admission

| Option | For | Against |
|---|---|---|
| At placement, on live tasks, as in Nomad | Exact for every job type | A check in every placement, and a second kind of blocked job with its own wake-ups. A lost task's replacement can lose its share to another job. The user learns of it late. |
| **At admission, on what jobs request** | One comparison for each command. The user gets the refusal. Replacements never wait. | Needs a bound for each kind of job |

Only the second was built. The bounds:

- **Rollouts.** Charging the current version alone has a loophole: submit large tasks, then a tiny version with a canary that is never
  promoted. Charging only the old slots at the old size has another: raise `count` with the tiny version, let it fail, and the automatic revert
  gives every slot the large size. So until a rollout succeeds, every slot counts at the largest size of its run.
- **System jobs** count for every worker, which overcharges one with constraints. Matching its constraints would make the usage depend on workers' records.
- **Scheduled launches** have no request to refuse, so they are skipped with a reason, as under the state's byte budget.

The controller decides the command, compares the usage before and after, and rolls back. So no kind of command needs its own estimate.

## F2

The usage is a derived record. It is in no digest and no invariant, so a stale one cannot reject an entry. It is compared only as a
difference, so a stale one cannot refuse a stop, a scale-down or an update of equal size. The scrubber sums the usage of the jobs that changed, and rebuilds
the record if the two differ, within about 3 s. Until then, growth may be refused or admitted wrongly. Recounting before each refusal would close
half of that gap, but lets any client make the leader visit every job. Deleting a namespace reads an index of its visible jobs, not the count.

## The leader checks a secret's namespace too

The leader compared a command's token with its namespace only for jobs. A token that loses a deleted namespace but has another stays valid,
so a secret write that a lagging server had admitted could apply in the successor of that name. `TokenRemovalTest` shows it.
