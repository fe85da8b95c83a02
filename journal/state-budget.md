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
Likewise a job pays for the versions that it has and not for a full history. Stops and scale-downs are exempt instead; their versions
share everything large with their predecessors.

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
