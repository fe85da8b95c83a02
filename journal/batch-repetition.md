# When a batch slot runs again (N714, N716, N717)

**Problem.** Three reports about repeated batch work. Raising `memory` for the one slot of eight that had run out of it ran the
seven completed slots again. A job with `attempts: 1` started again after every lost worker. `attempts: 0`, which reads as "no retry", meant unlimited.

## Completions across a change (N714)

A completion counted only for its own revision, and a revision hashes everything that replaces a task. That is two questions in one
hash: "must this task be replaced?" and "is this the same work?".

| Option | Result |
|---|---|
| Leave resources out of a batch job's revision | Gateways find a task's template by its revision, and failed slots get new attempts from a new revision. Both would break |
| A second hash in every task and task end | 9 more bytes in a million records, and stored ends lack it |
| The first version of the current work, as one number in the job | Wrong for A, B, A, A': a slot that completed version 1 is forgotten at the fourth submission |
| Compare the specs of the two revisions | The history keeps six releases, so the seventh change of `memory` would run everything again |
| **The job lists the earlier revisions that do the same work** | Chosen. A change keeps only the revisions that a slot still has, so the list had one element after ten changes |

The report named resources and placement. `timeout` is the same case (raise it for the slot that timed out), so the work excludes every
field that only says where a task runs or how it is supervised.

A task can complete while the change commits. A successor in the same entry would start on the worker before the leader could know, so a
task of an equivalent revision is stopped without one, and its completion is accepted. That costs such an update one more round trip.
Letting running tasks finish under the old limits would lose less work, but a user who moves a job out of a datacenter expects it to leave.

## At most once (N716)

Counting interruptions against `attempts` by default was rejected: one lost worker would fail every one-attempt job on it, and most batch work is safe to repeat.
`restart.at_most_once` needs no new slot state. An interruption increments the failure count, and the job has one attempt, so the existing rule gives the slot up.

Two existing rules would have broken it. Failures on a faulty worker are forgiven, which starts the slot again; that is skipped. And the job's summary counts a lost
slot as empty, not failed, so the views that skip jobs without failures showed `failed` with 0 failed tasks.

A task that is interrupted before its start was reported is given up too, because the report may be what was lost.

## `attempts: 0` (N717)

A batch job is refused, with both remedies. Services keep 0, because it is their default and appears in every stored definition.
The API prints a batch job's unlimited attempts as -1 and not as the word: the field is an integer in the Java client, which could not read the job otherwise.

**Tests.** `BatchCompletionTest` (11 of its 15 cases failed before) and `JobSpecParserTest`. On real processes the script of N714 repeats 0 of 7 slots, and
a drain fails an at-most-once job while a default job beside it runs again.
