# Operating on workers by selector

**Problem.** Only a worker's detail had its attributes, so listing the racks of 8,000 workers took 8,001 requests. Draining a rack one worker at a time moved tasks onto the rack's other workers, and then again.

**Listing.** A summary now has `meta`, and the list takes the selector syntax of job labels. The client's first page holds 10,000 workers, so the list is one request.

On `tiller dev --servers 1 --simulated-workers 8000` (400 racks), on a shared machine with a load average above 50:

| Operation | Time |
|---|---|
| One request for each worker, on one connection (one run) | 36.5 s |
| One request for all workers, 2.3 MB (three runs) | 0.62, 0.22, 0.22 s |
| `meta=rack=r7` (three runs) | 62, 22, 66 ms |
| `drain` of that rack's 20 idle workers, four at a time; `uncordon` (one run, with the JVM's start) | 4.2 s; 3.2 s |

**Where the limit on drains lives.** A queue on the leader would survive the command, but needs a record, a timer and its own cancellation. The command instead cordons all selected workers and then starts drains from a
polled list. All progress is in the workers' records, so repeating it resumes. `RackMaintenanceTest` kills it midway, and counts one move for each task. The cost: no drain starts while no command runs.

**What a cordon refuses.** Treating it exactly as "not placeable" would stop a database for good at its next crash or update, and a log shipper too. So a slot that its volume or its system job binds to the worker still starts there (`Fit.takesBoundTasks`).

That start is tried on the slot's own worker, without a planner. After a refusal it waited for the end of the cordon, until [N1262](bug-N1262-cordoned-worker-makes-no-offer.md) was fixed.
