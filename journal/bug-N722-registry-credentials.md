# N722: every namespace could pull with the machine's registry credentials

## Problem

skopeo ran with the machine's auth file for every job. Any team could run, and so read, any private image that the operator's account could, and
could learn the digests of its tags from a server. A team had no way to bring a password of its own.

## Decisions

**The offer is a variable, `TILLER_REGISTRY_NAMESPACES`.** Its default is `default`, as for host volumes.

| Option | Verdict |
|---|---|
| A worker option and a field of `server.yaml` | Two spellings of one setting. Programs of 0.3.0 refuse an unknown option, so it could not be set before the upgrade |
| An attribute of the namespace | One place, but it would offer whatever any machine has, and needs a feature level |
| A variable | Chosen. It sits beside `REGISTRY_AUTH_FILE` on both kinds of machine, and 0.3.0 ignores it |

Unlike a host volume, the offer does not steer placement: nobody knows whether an image is private before asking. A refusal names both remedies instead.

**`--no-creds` and `--authfile` are not enough.** skopeo documents that it falls back from the given file to three files in the user's home, and `registries.conf` can name
credential helpers. A mirror on another host gets its credentials from those even with `--no-creds`. So such a run gets a private `HOME`, `XDG_CONFIG_HOME`,
`DOCKER_CONFIG` and `PATH`, with a link to the real `.config` for mirrors and certificate authorities. `ImageTransferTest` has a case for each source.

**A job's secret is an auth file, reduced on the server to passwords and tokens.** Passed unchanged, its `credHelpers` would run a helper with the machine's cloud role, which is
the same bug again. It is the job's only credential: merging it with the machine's would need a second implementation of skopeo's matching of names.

**It reaches skopeo as a file in `/dev/shm`,** in a directory of mode 0700 that is deleted when skopeo exits. `--creds` would show in process lists, and a pipe can be read only once,
while skopeo reads the file for each source. A killed supervisor or server leaves the directory until the next boot.

**It travels with the task's inputs,** in a field of its own. As one more secret variable it would have needed less code, but one missed filter would have put it into the container.

**Only its passwords and tokens are masked in a task's messages (N932).** At first the whole file was, and any 8 bytes of a value count as the value. So a test with a TLS registry
showed `pulling image <redacted>/test/app failed`. Leaving the file unmasked would have been simpler, but a registry's error may quote a request's header.

**The cache.** Namespaces already shared no entry. But an entry that a namespace had pulled with the machine's credentials would have outlived the offer, and the upgrade. Pulls with other credentials
therefore have their own key. Within a namespace, jobs share entries: each could name the other's secret anyway. A running download is shared only with equal credentials, so one job's
wrong password fails no other. The same holds for a server's running lookups.

**The upgrade.** `registry_secret` needs feature level 4 and a capability of the supervisor. A 0.3.0 supervisor or server keeps offering its credentials to all until it is replaced.

## Tests

`RegistryCredentialsTest` runs real processes; before the fix, another namespace's job ran the private image. Also `ImageTransferTest`, `RegistrySecretsTest` and `RegistrySecretUpgradeTest`.
