# N1716 = Q2 = V1, V2, X4 = Q3, N1729 = Q4: a route went to the wrong job, or lost its tasks

**Found by** models that used HAProxy and Traefik. Renaming an exported job took its site down, an alias made a job take a longer path from another, and a renamed port dropped all old tasks.

**Cause.** Nothing ranked routes. Templates took the first name, and Traefik the longest text of a rule, or a random router among equal ones. A tag's port was looked up in the current version for every task.

**Fix.** Each route of a rule is a router whose priority is the length of its own alternative. Among equal ones, a router without tasks goes one lower. A stopped job's routers rank just above the fallbacks, so another namespace still gets none of its requests.
Templates omit such routes. A task's port and scheme come from its own revision.

**Rejected.** Ranking every job without tasks last: a job with `count: 0` that only redirects would lose its requests, and so would a protected path whose tasks are down. Multiplying the priorities, to make room for a tie's order: it changes their order against the operator's own routers.

**Cost.** A middleware with state, such as `ratelimit`, counts for each route of its job separately.

**Tests.** `IngressTest.routeGoesToTheLongestPathThatHasTasks` through both proxies, `TraefikConfigurationTest` and `ExportValuesTest`.
