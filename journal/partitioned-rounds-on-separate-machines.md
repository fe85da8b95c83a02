# Partitioned rounds on separate machines

**Question.** One 32-core machine is nearly full at 3,400 changes a second, because the simulated workers and five servers share it. So it cannot show what partitioned rounds gain.
On servers of 8 vCPUs each: where does `mixed-wave` saturate now, against 0.3.0, and which thread is the limit?
