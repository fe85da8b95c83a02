# The state budget

## Problem

Nothing bounded the state. Valid submissions filled every server's heap at once, and since they were committed, each restart
filled it again.

## Options

| Option | Verdict |
|---|---|
| Refuse when the measured heap is high | The figure includes garbage, differs between servers, and rises only after the tasks of an accepted job are placed |
| Limits on counts, such as jobs | A job takes from 2 kB to 50 MB |
| **A charge that apply maintains** | Deterministic, constant time for a write, and known before the growth happens |

The leader decides a command, and rolls it back if the charge rose and is above the budget. So a new kind of command is covered without
doing anything. Each server reports 40% of its heap after a reserve of 256 MiB, and the leader records the smallest in the state, so
that a new leader knows the limit of a server that is down. A reload holds two states, which takes 80%.

## What a job is charged

A job pays for all its slots on admission, and a system job for every worker, so placements and replacements need no check.

The true worst case of a slot is about 2.2 kB: eight live tasks and a failure text of 512 characters. Charging that would refuse the
fleet of 1.5 million tasks that runs in 955 MiB. A slot is charged 448 bytes, which covers a task, its successor and an earlier end.
If every slot of a full budget failed with the longest text, the state would take about twice its charge, which fits the heap but not a reload.
Until 0.4.0 a job also paid only for the versions that it had. Stops and scale-downs were exempt instead, in the belief that their versions
share everything large with their predecessors. See [below](#no-exemptions).

## Other records that users can grow

| Record | Bound |
|---|---|
| Workers and their attributes | Charged. A member whose attributes grow may exceed the budget by 10% |
| Tokens | 10,000, and charged |
| Scheduled children | Charged; a launch beyond the budget is skipped and reported |
| Lists outside the packed fields, such as constraints | Charged by element. A test walks the schema and fails for a list that is not |
| Idempotency records | Were bounded by count only, and a refusal's record holds its message. A generation now also ends at a tenth of the budget |
| Incidents, retired incarnations | 500; 8 beside those that have tasks |

## Charge against live heap

| State | Charge, MiB | Live heap, MiB |
|---|---|---|
| The reference cluster after 100,000 changes, loaded from a snapshot | 222 | 149 |
| The same with six versions of 10 KB | 843 | 782 |
| 1,276 different files of 240 KiB, whole server after a restart | 307 | 345 |
| 57,525 commands of 80 one-letter arguments and 400,000 idempotency records, whole server | 307 | 399 |

The last row showed two errors: an element takes 56 bytes and was charged 48, and the idempotency records were outside any
byte limit. Both are corrected. In the last two rows the three servers, of 1 GiB each, refused further jobs with 409, restarted
after SIGKILL, and accepted a purge.

## No exemptions

The exemption of stops and scale-downs let them [copy a job's tags without limit](bug-N1747-scale-downs-exhaust-heap.md).

| Option | Verdict |
|---|---|
| Share the missing fields, and keep the exemption | The next new field repeats the bug, and the charge would still count six copies |
| A reserve beyond the budget for small changes | A cluster that is far over its budget must still purge, and new jobs are small changes too |
| Throw in `ProposedState.commitTransaction` | A pass that throws quarantines its job, so one unforeseen byte would stop the replacement of tasks |
| Charge a part unless the preceding version has it | Deleting B from A, B, A leaves two objects with one charge, and a revert pays again |
| **Charge each distinct value of a part once, and the history in advance** | The charge does not depend on the order of writes, and what cannot be refused adds 0 |

So `Admission` has one rule for every command: refuse it if the charge rises and ends above the budget. A worker batch is many changes, which are admitted singly.
The leader's own steps either ask the same function (launches, new workers, undo sets), use the slots' allowance, or were paid for at admission (placements, automatic reverts).

Sharing in the heap alone would have left a snapshot with six copies of what is charged once, and a fetch holds a snapshot's bytes. So snapshots refer to an earlier version's part too.

My first version failed the property test in two ways, both in steps of the leader:

- A scale-up filled low slots while high ones were still stopping, so the job had more slots than it was charged for. It is now charged up to its highest slot.
- An automatic revert during a restart has a new revision and can be reverted again. Two reverts are now paid in advance.

Two kinds of growth can still pass the budget. A known worker's registration is also its renewal, so its attributes may grow to their limit of 32 KiB.
And the allowance for slots' texts is tested once for each write, which can exceed it by one write.
