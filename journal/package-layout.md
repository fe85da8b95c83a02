# Moving the packages

**Problem.** `worker.supervisor` had 79 files on five subjects, and `core.state` 54 on four. Six packages of `server` formed a cycle, which `ArchitectureTest` exempted.
Several names were metaphors, such as `Tip` and `TaskEntrance`.

**How.** A move by hand would have stopped all other work for as long as it took, and conflicted with every open fix. So a script made it, and ran again on each newer commit until the fixes were in.
It asks javac which member each identifier refers to, makes public only the members that are now used across packages, and renames `JobState.job()` by symbol and not by text.
Each safeguard patch was applied, put through the same transformation and diffed again.

**The cycle** needed no new interface, which I had expected. It had four causes:

| Cause | Change |
|---|---|
| The package that wired the parts also held what they share | `NodeContext` and three more are in `server.context` |
| `Attester` and `LeaderStallDetector` read every other part | They are in `server.node` |
| The forwarder plans early, and the planner was in `leader`, although every server plans | `server.planning` |
| The forwarder called one static function of `leader` | It is in `Commands` |

`http.limits` and `http.writes` would have formed a new cycle with `routing`, through the exception and parameter types. Those are in `http.messages`.

**Costs.** About 700 members became public. Among them are the fields of `ClusterState`, which apply writes on a private copy, so a rule of `ArchitectureTest` now keeps other packages from them.
The packages below `core.jobs`, `core.placement`, `core.state` and `worker.supervisor` still depend on each other, as their classes did; the test treats each group as one component.
A sealed interface cannot span packages without a module, so `PlacementStep` and `QueuedPlan` are in `reservation` with its other implementations.

**Not done.** "Hold" still names four things. The ledger of reservations and explicit rollouts replace two of them, so they are renamed then.

**Checks.** After the move, all 82 safeguard patches were caught, `bin/check-systemd` passed with AppArmor enforced, and `bin/check-upgrade` from 0.3.0 at scale 0.05 lost no write and stopped no task.
