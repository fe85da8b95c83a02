# Deferred preemptions

**Decision.** A job defers its preemptions until the earlier jobs have taken or left the free capacity that it could use. If capacity keeps
becoming free, the job takes a cutoff after 1 s, and waits only for the workers that are pending at the cutoff.

## The problem

[The first version](elections-under-load.md) preempted after 1 s in any case. But offers to a large job are bulk work, and can take longer.
In `NeedlessPreemptionTest`, a job of 600 tasks takes one of 61 new workers every 50 ms, and leaves the last. A later job stopped a task
after 1,180 ms, although that worker would have taken it. It now stops none, and with 60 workers it stops one within 50 ms of the last offer.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Not built. The time that offers take has no bound |
| No limit | Not built. A batch job whose tasks keep exiting always has a pending offer, so a later job would never preempt |
| Wait until each worker that is pending at the cutoff fits no blocked job | Built first. If tasks exit as fast as the leader places them, a worker never becomes full: the test saw no preemption in 5 s |
| **The same, but a worker is also decided once it has received more than was free at its first offer after the cutoff** | Chosen. That test preempts after 1.0 to 1.3 s |

Pending workers have serial numbers in the order of their arrival, so a cutoff is one number, and its test reads the oldest pending worker.

A deferred job need not wait for its next search either. Once the offers that deferred it are decided, the leader handles the same plan again,
which checks the victims against the tip as usual.

## Limits

- Capacity that becomes free after the cutoff can make a preemption needless in hindsight, as can capacity that becomes free after the preemption.
- A worker has one such amount at a time. A second job's cutoff, while that amount is being used up, does not raise it.
