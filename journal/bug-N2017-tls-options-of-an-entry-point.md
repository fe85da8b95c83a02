# N2017 (open): another namespace can turn off the TLS options that a host has from its entry point

**Found by** a tester (a model), on real processes. The entry point had `http.tls.options`, the first job's router had no `tls`, and the second job had `tls=true` for another path of the host.

**Cause.** Traefik drops a host's options if its routers differ, and the servers do not know Traefik's static configuration.

**Options.** The fix of [N2015](bug-N2015-router-without-tls-takes-tls-options.md) could tell "no `tls`" from `tls=true`. That would refuse the common case of one team with HTTPS and one without on a host, to protect a rare one.
A full fix needs the proxy to declare its entry points, which is a new feature. A job that names the options in its tags is protected.

**Test.** `RouteClaimTest.routerWithTlsIsRefusedBesideOneThatHasTheOptionsOfItsEntryPoint` is expected to fail.
