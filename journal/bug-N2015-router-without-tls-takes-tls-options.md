# N2015: a job without any TLS tag turned off another namespace's check of client certificates

**Found by** a tester (a model), on real processes. Traefik's entry point had `http.tls`, as is usual, and the job exported another path of the host.

**Cause.** Such an entry point gives its default options to each router without `tls`, and Traefik drops a host's options if they differ. Only routers with `tls` had a claim.

**Fix.** A router without `tls` claims the default options. Beside routers with other options, as for a redirect to HTTPS, its `entrypoints` are part of the job's claim.
A row of `RouteClaimTest` had expected such a job to be accepted, and now expects 409.

**Cost.** The job is also refused where no entry point enables TLS, since the servers cannot know that. Stored jobs keep their claims.

**Tests.** `RouteClaimTest.namespacesOnOneHostNameTheSameTlsOptions` and `routersWithoutTlsBesideOtherOptionsHaveTheSameEntryPoints` failed without the fix. The reproduction with Traefik passes.
