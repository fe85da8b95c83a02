# N1749: a queue for seats stops moving once the cluster has other counted resources

**Found by** an independent tester (a model), on real processes. Of 10,000 jobs that queued for 10 seats, 3 completed in 40 s, and after a failover unrelated jobs waited for minutes.

**Cause.** Each pass of a waiting job visited all earlier ones, and each step of a round visited all, with a sorted map of all resources for every visit. Each step also
checked every job that was searching for workers, and summed the units in use over all namespaces.

**Fix.** What earlier jobs keep of one resource does not depend on the others, so each resource has its own treap of demands in rank order (`UnitDemands`). It gives the kept units before a job,
and the first job whose threshold the free units have crossed, in logarithmic time. A waiting job is woken through one resource that it lacks. One call changes at most 64 jobs,
and checks the searching jobs in rotation. The state maintains the total of units in use.

| Option | Verdict |
|---|---|
| A list for each resource, visited until its free units are gone | Still visits every job for a plentiful resource, such as one unit of a million for each of 8,000 services |
| Charge the visits their true work | Protects other jobs, but the queue stays quadratic |
| **A treap with sums** | 200 lines |

**Cost.** A change of a limit still visits that resource's jobs in one step. A job that fits on no worker gets a pass and a search each time that the last free unit is taken and freed:
behind 3,000 such jobs, 7 to 8 jobs completed each second in place of 10.

**Test.** Both tests of `CountedResourceCostTest` failed before. `UnitDemandsTest` compares the treap with a scan.

**Rerun.** 400 jobs complete in 40 s, and the urgent job starts after 0.2 s. With 21 resources and 8,000 services beside the queue, a new job started 0.3 s after the leader was killed, and the rate stayed 10 a second.
