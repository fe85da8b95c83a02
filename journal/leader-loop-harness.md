# A harness for the leader's loop

**Problem.** Deciding a realistic change takes about 150 µs, and the work on partitions changes that by tens of microseconds. Two runs of a real cluster differ by more, and need the whole machine.

| Option | Verdict |
|---|---|
| Record the leader's inputs, and replay them in a second JVM | Not built. The inputs (plans, reports) depend on the leader's outputs, so each change of policy or of task ids needs a new recording |
| Extend `InProcessCluster` of the workload search | Not built. It reads a thread's CPU time around every step, and has no early plans or deferred hashes |
| **Run the stages in turn, and meter each** | Chosen. Whatever any Java thread does during a stage belongs to it, so the meter need not know the product's thread pools |

The follower applies 250 entries at a time, to evict less of the leader's cache. The harness has no `CommandRounds`, and cannot show an overlap between stages.

First figures, at 87a17e5f with `--scale 0.1`, one run on a shared machine:

| Stage | CPU µs for a change | kB |
|---|---|---|
| Decide | 146.5 | 69.3 |
| Apply | 82.3 | 62.4 |
| Encode | 37.3 | 11.8 |
| Plan | 18.1 | 1.7 |

A change made 3.8 starts and 2,259 bytes of log. Every job converged, and the digests agreed.
