# X2, X3, N1782: another namespace could turn off a host's check of client certificates

**Found by** models, with Traefik 3.7.1. Traefik collects every `Host` of a TLS router's rule, also negated or unmatchable ones, and uses its default options for a host that gets two different ones.

**Cause.** Tiller's claims described what a rule matches, but the TLS options follow what it mentions.

| Option | Why not |
|---|---|
| Claim every mentioned host | A fallback could not exclude another team's host, and stored jobs would stay dangerous |
| When rendering, give all routers of a host its strictest options | Any team on the host could lock out the others' clients |
| Store the TLS claims in the spec | Jobs of 0.4.0 would have none, and those are the ones to protect |

**Fix.** The response names only claimed hosts in `Host`; others become an equal `HostRegexp`, which has no effect on TLS. On a shared host the options are a claim, derived from the tags, and different ones get 409.
So the parser of tags is now in `core`. A host with a trailing dot was a further way, and is covered by the first rule.

**Limit.** Two namespaces that 0.4.0 had admitted to one host with different options stay so until one changes. Traefik logs that.

**Tests.** `IngressTest.noRuleOfAnotherTeamEndsTheCheckOfClientCertificates` with real handshakes, and `RouteClaimTest.namespacesOnOneHostNameTheSameTlsOptions`.
