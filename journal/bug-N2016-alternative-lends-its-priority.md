# N2016: a long alternative of a rule gave its priority to a short one

**Found by** a tester (a model), on real processes. ``Host(`a`) && (PathPrefix(`/api`) || Header(...))`` took `/api/orders` from another job of its namespace, also without the header.

**Cause.** Each route's router has the whole rule. The router for the host's root therefore also matched through the other alternative.

**Fix.** A router excludes the longer paths of its rule that rank lower. Writing each route's own alternatives would grow exponentially with the rule.

**Cost.** A request that matches both alternatives has the lower priority. Alternatives with the same host and path still share the highest one.

**Test.** `TraefikConfigurationTest.routerLendsItsPriorityToNoOtherAlternative` failed without the fix. The reproduction with Traefik passes.
