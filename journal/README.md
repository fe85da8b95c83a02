# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Figures
here belong to the commit and machine that each entry names; [docs/performance.md](../docs/performance.md)
has the current ones.

| Area | Entries |
|---|---|
| State | [Effects in the log](effects-in-the-log.md), [the structure of the state](state-structure.md), [storing equal content once](stored-content.md), [the state budget](state-budget.md), [damaged state](damaged-state.md) |
| Leases | [Leases through the log](leases-through-the-log.md), [long leases](long-leases.md), [delayed messages](delayed-messages.md), [epochs and forks](epochs-and-forks.md) |
| Scheduling | [The reconciler](reconciler.md), [bulk work](bulk-work.md), [planning and plan application](planning-and-plan-application.md), [placement](placement.md), [blocked jobs and preemption](blocked-jobs.md), [large jobs](large-jobs.md), [faulty workers](faulty-workers.md), [dependencies and history](dependencies.md) |
| Consensus | [The consensus core](consensus-core.md), [its driver](consensus-driver.md), [the library that they replaced](consensus-library.md), [model checking](model-checking.md), [log storage](log-storage.md), [recovery](recovery.md), [failover](failover.md), [slow servers](slow-servers.md), [a restart without a quorum](restart-without-quorum.md), [the snapshot interval](snapshot-interval.md) |
| Network and API | [Transport](transport.md), [the worker protocol](worker-protocol.md), [leaving a paused gateway](gateway-failover.md), [the HTTP server](http-server.md), [admitting reads](read-admission.md), [ordered changes](ordered-changes.md), [client hedging](client-hedging.md) |
| Workers | [The supervisor](supervisor.md), [task isolation](task-isolation.md), [containers](containers.md), [commands in tasks](task-exec.md) |
| Teams and operators | [Namespaces and quotas](namespaces.md), [the audit log](audit-log.md), [secrets and templates](secrets-and-templates.md), [the CLI](cli.md), [the web UI](web-ui-staleness-and-history.md), [operating a cluster under load](operations-under-load.md) |
| Speed | [Baseline](baseline.md), [Nomad and Kubernetes](peers.md), [roofline](roofline.md), [the hops of a start](hops.md), [batching](batching.md), [cold code](cold-code.md), [garbage collector](garbage-collector.md), [server start](server-start.md), [loading a snapshot](snapshot-load.md), [catch-up](catch-up.md), [overload](overload.md), [scaling](scaling.md) |
| Verification | [Simulator](simulator.md), [benchmark harness](benchmark-harness.md), [benchmark conditions](benchmark-conditions.md), [workload search](workload-search.md), [independent check](independent-check.md), [real machines](real-machines.md) |
