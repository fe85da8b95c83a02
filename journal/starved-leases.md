# Expired leases on a starved machine

## Problem

At a load average of 75 to 105 on 32 cores, two runs of `mixed-wave --scale 0.15 --seed 2` at `528571d4` reported `healthy_task_stopped` 35 and 4 times.
Their violation lines were not kept. A worker has about 37 tasks there, five of them system tasks, so each figure fits the expired lease of one worker.

The same trace on four cores of that machine, at `7e71d92b`, gave 1,236. Each had the reason `LEASE_EXPIRED`. They were on 59 workers, within 4.6 s of the setup.
The servers ordered no preemption, drain or move, so no log entry caused a stop: the workers stopped the tasks, as they must without a grant. The checker was right.
The first guess, preemptions whose order arrived later than the checker allows, was wrong.

Some of these workers started tasks 3 s before their leases ended, so they were connected to a cluster that committed entries.
For the further runs, each agent logged its renewals, grants and timers whenever its lease became older than 9 s. That showed two causes.

## Cause 1: the agent discarded valid grants

A grant counts only if its gateway is known to be in the worker's history. The proof covered one change of term, in one direction. It failed in two cases:

| Case | Why the proof failed |
|---|---|
| A standby's assignment of term 2 arrives before the primary's grant of term 1 | The worker did not know where term 1 had ended |
| The gateway knows the worker in term 1 and is in term 3; the worker has reached term 2 | The message gave only the end of term 1. Assignments were refused too, and requested again in full |

With one election that costs one renewal. Here an election took place every 1 to 9 s while replies took seconds, so it cost one renewal after another.
One worker, in seconds since its lease began:

    0.7 renewal 910    13.6 grant 910, discarded    18.3 renewal 917    23.1 grants 917 and 918, discarded    27.1 grant 919, honored

| Option | Verdict |
|---|---|
| Honor any grant of an earlier term that the worker has followed | Unsafe. A fork may continue that term beyond its end in the worker's history |
| Keep an unproven grant until the worker reaches its term | Not built. It covers neither a skipped term nor the refused assignments |
| **Messages list the end of each term since the known position, and the worker keeps the last 32** | Chosen. The list is empty unless two terms have begun. Older workers ignore it |

The grant must also have the worker's current generation. A recovery skips 2^32 sequences, so its end of the previous term covers entries
that a former majority may still commit. `RedundantDeliveryTest` has both outcomes of each rule; four of its cases fail without the change.

## Cause 2: the simulated workers did not run

All 1,200 agents share the threads of one fleet JVM, which shared four cores with five servers and other work.
After the change, one run still lost 19 tasks on 3 workers. Of its 175 leases that became older than 16 s, 152 had renewal timers that fired at least 1 s late in total;
the median was 6.6 s and the maximum 9.9 s. The same threads read the replies. A worker that does not run cannot renew, so this remains, and remains a violation.

## Figures

| Code | Leases older than 9 s | Older than 16 s | Grants discarded in those of 9 s | Tasks expired |
|---|---|---|---|---|
| Before | not logged | not logged | not logged | 1,236 |
| Before, beside a compilation | 3,673 | 1,667 | 1,521 | run interrupted |
| Before | 2,793 | 982 | 1,133 | run interrupted |
| Before | 540 | 0 | 348 | 0 |
| After | 2,148 | 175 | 0 | 19 |

The other load varied between the runs, so only the column of discarded grants shows the change. Which cause the two original runs had is unknown.
