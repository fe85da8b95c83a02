# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Figures
here belong to the commit and machine that each entry names; [docs/performance.md](../docs/performance.md)
has the current ones.

| Area | Entries |
|---|---|
| State | [Effects in the log](effects-in-the-log.md), [leases through the log](leases-through-the-log.md), [the structure of the state](state-structure.md), [damaged state](damaged-state.md) |
| Scheduling | [Planning and plan application](planning-and-plan-application.md), [placement](placement.md), [large jobs](large-jobs.md) |
| Consensus | [The library](consensus-library.md), [log storage](log-storage.md), [recovery](recovery.md), [failover](failover.md) |
| Network | [Transport](transport.md), [the HTTP server](http-server.md), [leaving a paused gateway](gateway-failover.md), [client hedging](client-hedging.md) |
| Workers and CLI | [The supervisor](supervisor.md), [the CLI](cli.md), [operating a cluster under load](operations-under-load.md) |
| Speed | [Baseline](baseline.md), [peers](peers.md), [roofline](roofline.md), [batching](batching.md), [cold code](cold-code.md), [garbage collector](garbage-collector.md), [server start](server-start.md), [catch-up](catch-up.md), [overload](overload.md), [scaling](scaling.md) |
| Verification | [Simulator](simulator.md), [benchmark harness](benchmark-harness.md), [independent check](independent-check.md), [real machines](real-machines.md) |
