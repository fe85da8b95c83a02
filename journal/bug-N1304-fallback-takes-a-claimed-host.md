# N1304: a fallback took requests for another team's host

**Found by** trying 14 rules of one namespace against another's routes, with real Traefik. None took a request from a rule whose every branch names a host.

**How it showed.** `maps` had ``Host(`m2.com`) || PathPrefix(`/zz`)``, and `job exports` listed `m2.com/` as its route. `billing` submitted ``PathPrefix(`/api`)`` with a higher priority, was accepted, and got `m2.com/api`.

**Cause.** The rank belonged to the whole router. One branch without a host made all of it a fallback, while the claims treated its host as protected.

**Fix.** Such a rule becomes two routers: the rule as a fallback, and the rule restricted to its claimed hosts at its own priority. Refusing mixed rules would have refused the common ``Host(...) || HostRegexp(...)``.

**Test.** `IngressTest.fallbackGetsNoRequestForTheHostOfARuleThatAlsoMatchesOtherHosts` failed without the fix.
