# S2, H2, C3: an automatic revert undid a scaling

**Found by** three independent testers (models). A job was scaled during a rollout, a later version failed, and the revert
restored the old count.

**Cause.** The revert compared only the failed version with the current one. `count_origin` had already fixed definitions without
a count, but not those with one.

**Fix.** `AutomaticReverts` replays every version since the stable one, and keeps what changed without replacing tasks: the count,
`priority`, `restart`, `max_unavailable`, `shutdown_delay` and `tags`. A gap in the history counts as a scaling. A scaling to the
current count creates a version if a revert would change that count. An unfinished `job restart` is kept too.

**Rejected.** Always keeping the current count is simpler. But a failed change from ten small tasks to two large ones would then
leave two small ones.

**Test.** Six cases of `AutomaticRevertTest` on scalings, settings and restarts failed without the fix. The reproductions on real
processes held before and after.

**Cost.** A separate change of the other settings is still undone if its version has left the history, which takes six more
versions without a successful rollout.
