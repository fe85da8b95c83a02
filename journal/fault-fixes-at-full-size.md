# The fixes for N90 and N700 to N704 at full size

**Question.** Client retries, adaptive timeouts, bounded exclusion, connection limits and probes of silent workers were tested only at small scale, on an overloaded machine.
One run there had 12,154 unexplained violations. On that machine the simulated workers starve the servers, so it cannot tell a defect from starvation. On separate machines:

1. Is `mixed-wave` at full size correct with these changes, and what do they cost: without a fault, when the leader loses power, and when a quarter of the workers is cut off?
2. In N703's own case, 50,000 workers on ten servers, does every worker get a connection and does the setup finish? How many exclusions and elections are there?
