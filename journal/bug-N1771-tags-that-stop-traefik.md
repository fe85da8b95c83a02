# N1771, N1772 = N1719, X37: tags that Traefik accepts one by one, but cannot use

**Found by** models, with Traefik 3.7.1. `basicauth` without `users` made it panic, and a name of 990 characters made its YAML parser refuse the response. It then took no team's changes.
Version 2's ``Host(`a`, `b`)`` was accepted, and disabled its router.

**Cause.** Each option was checked alone, and neither names nor matchers were.

**Fix.** `TraefikTags` refuses all three. While looking for the same mistake we added a bound on nested chains: 40 chains that each name the former twice make 2^40 middlewares. That was read, not run against Traefik.
A stored job with tags of the first two kinds is left out of the response, so the upgrade ends the freeze once Traefik is restarted. A stored router with such a matcher is left out alone.

**Tests.** `ExportFieldsTest`.
