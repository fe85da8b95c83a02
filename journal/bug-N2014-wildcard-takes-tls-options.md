# N2014: another namespace's wildcard turned off the check of client certificates of a short host

**Found by** a tester (a model), on real processes. With Traefik 3.7.1, ``Host(`*.example.com`)`` did so for `m.example.com` after about half of the reloads. With a trailing dot it always did, and sometimes for a label of two characters.

**Cause.** Traefik takes the TLS options of the longest matching name. The claims assumed that an exact host always wins.

**Fix.** A wildcard with a trailing dot becomes a `HostRegexp`. Any other conflicts with another namespace's hosts whose first label has one character, unless the options are equal.
Rewriting every wildcard would have dropped the options of the jobs that protect one.

**Cost.** The check ignores the domain, because a job's charge covers one claim for all its wildcards. So it also refuses an unrelated wildcard with other options.

**Tests.** `RouteClaimTest.wildcardHasTheTlsOptionsOfAnEquallyLongHost` and `wildcardWithATrailingDotHasNoEffectOnTlsOptions` failed without the fix. The reproduction with Traefik passes.
