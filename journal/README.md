# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Figures
here belong to the commit and machine that each entry names; [docs/performance.md](../docs/performance.md)
has the current ones.

| Area | Entries |
|---|---|
| State | [Effects in the log](effects-in-the-log.md), [the structure of the state](state-structure.md), [storing equal content once](stored-content.md), [the state budget](state-budget.md), [byte bounds](byte-bounds.md), [damaged state](damaged-state.md) |
| Leases | [Leases through the log](leases-through-the-log.md), [long leases](long-leases.md), [delayed messages](delayed-messages.md), [epochs and forks](epochs-and-forks.md), [a former majority](former-majority.md), [expired leases on a starved machine](starved-leases.md) |
| Scheduling | [The reconciler](reconciler.md), [bulk work](bulk-work.md), [the fair queue](fair-queue.md), [shares of the leader](leader-shares.md), [planning and plan application](planning-and-plan-application.md), [placement](placement.md), [blocked jobs and preemption](blocked-jobs.md), [deferred preemptions](deferred-preemptions.md), [capacity claims](capacity-claims.md), [large jobs](large-jobs.md), [faulty workers](faulty-workers.md), [dependencies and history](dependencies.md), [what a version means](job-versions.md) |
| Consensus | [The consensus core](consensus-core.md), [its driver](consensus-driver.md), [the library that they replaced](consensus-library.md), [model checking](model-checking.md), [log storage](log-storage.md), [copied files and full disks](copied-files-and-full-disks.md), [recovery](recovery.md), [failover](failover.md), [a killed leader](killed-leader.md), [slow servers](slow-servers.md), [the health table](health-table.md), [elections under load](elections-under-load.md), [replacing a faulty leader](leader-replacement.md), [late evaluations](late-evaluations.md), [the limits under a faulty minority](minority-limits.md), [a restart without a quorum](restart-without-quorum.md), [the snapshot interval](snapshot-interval.md), [incremental snapshots](incremental-snapshots.md) |
| Network and API | [Transport](transport.md), [the worker protocol](worker-protocol.md), [leaving a paused gateway](gateway-failover.md), [redundant paths to a worker](redundant-paths.md), [the HTTP server](http-server.md), [admitting reads](read-admission.md), [reads beside an overloaded leader](overload-by-reads.md), [sharing the API](api-shares.md), [ordered changes](ordered-changes.md), [client hedging](client-hedging.md), [the client's window and retry budget](client-window.md) |
| Workers | [The supervisor](supervisor.md), [task isolation](task-isolation.md), [containers](containers.md), [registry outages](registry-outages.md), [the identity of a volume](volume-identity.md), [commands in tasks](task-exec.md), [text from a task](task-text.md), [what namespaces share on a worker](sharing-a-worker.md) |
| Teams and operators | [Namespaces and quotas](namespaces.md), [the audit log](audit-log.md), [secrets and templates](secrets-and-templates.md), [the memory of rendered inputs](rendered-inputs.md), [listed addresses](listed-addresses.md), [the CLI](cli.md), [the web UI](web-ui-staleness-and-history.md), [operating a cluster under load](operations-under-load.md) |
| Speed | [Baseline](baseline.md), [version 0.3.0 on one machine](one-machine-runs.md), [Nomad and Kubernetes](peers.md), [roofline](roofline.md), [the hops of a start](hops.md), [batching](batching.md), [the leader's capacity](leader-capacity.md), [early plans](early-plans.md), [cold code](cold-code.md), [garbage collector](garbage-collector.md), [server start](server-start.md), [loading a snapshot](snapshot-load.md), [catch-up](catch-up.md), [the phases of a restart](restart-phases.md), [overload](overload.md), [scaling](scaling.md) |
| Verification | [Simulator](simulator.md), [benchmark harness](benchmark-harness.md), [benchmark conditions](benchmark-conditions.md), [the benchmark's maximum](benchmark-maximum.md), [workload search](workload-search.md), [independent check](independent-check.md), [real machines](real-machines.md) |
