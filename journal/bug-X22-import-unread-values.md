# X6, X15, X22, X26, X38, X39: an import took absent and unread settings for harmless

**Found by** a model that compared the importer with Nomad's source. A container left its private network, a job left its pool, `archive = false` and `perms = "600"` vanished, a job's `distinct_hosts` stopped separating its groups, and a batch job had 3 attempts for 8. No finding said so.

**Cause.** Every unread `false` or `0` counted as Nomad's default, and an absent setting was assumed to have the same default in both systems.

**Fix.** An unread `false`, `0` or empty object is reported unless `UnreadConstructs.ZERO_DEFAULTS` lists it, so an unknown attribute errs towards a finding. Listing the few defaults that are not zero would be shorter, but would fail silently again. An empty string or list stays harmless, since Nomad takes it for unset. The network, the pool, a file's mode and `distinct_hosts` get findings, and a batch job gets Nomad's attempts. The other defaults are in the table of docs/nomad.md.

**Cost.** Each job without `node_pool` has one more note. A zero field that a later Nomad adds to its JSON is reported until it is listed.

**Test.** `ImportFidelityTest`, of whose 60 cases 56 fail on 0.4.0. On the rerun, each input that first showed these bugs kept its meaning or got a finding.
