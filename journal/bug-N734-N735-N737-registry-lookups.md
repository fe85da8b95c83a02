# N734, N735, N737: logins, statuses and credential helpers

**N734.** Each `skopeo login` replaces its file with one of mode 0600, so a repeat as root made it unreadable for the server. The manual now logs in as the server's user.
And without `XDG_RUNTIME_DIR`, skopeo reads `/run/containers`, which one login by root creates with mode 0700; every lookup then failed with "permission denied".
`RegistryCredentials` now sets the variable for servers and workers alike.

**N735, partly fixed.** The server listed skopeo's texts for refusals, and each registry words a missing tag differently. The texts for outages come from skopeo and Go, not from
the registry, so the list now names those (see [N711](bug-N710-N711-download-outages.md)). A missing tag gets 400 whatever its wording, and an outage of any source beside a mirror's 404 gets 503.
After a 429, skopeo 1.9.3 sleeps 2, 4, 8 and 16 s, and reports only the end of its 8 s timeout. It logs the sleeps with `--debug`, from which the server now takes the cause.

A lookup is still a GET, which Docker Hub counts as a pull (`RegistryOutageApiTest.lookupDownloadsNoManifest`). In skopeo's log, `inspect --raw` sends only GETs. A client of our own for HEAD was not tried: it
would have to repeat skopeo's mirrors, short names, certificate directories and credential helpers, or a server would resolve a name differently from a worker.

**N737.** The agent passed on a fixed list of variables, which lacked those of every cloud's helper. A longer list would lack the next one, so it passes all but `TILLER_*`.
Tasks still inherit none. On a worker, a hanging helper is a stalled download. On a server, it held its lookup's permit for ever, since `--command-timeout` does not cover a helper; the process tree is now killed after 10 s.

**Tests.** `RegistryCredentialsTest`, `RegistryOutageApiTest.rateLimitIsNamed`, `SkopeoErrorsTest`, `ImageTransferTest` and `TransferRetrierTest.hangingCredentialHelperIsKilled`.
