# N720: a deploy during a registry outage succeeded with the tag's old digest

**Symptom.** A pipeline pushed `app:stable` and ran `tiller job run` while the registry answered 502. The command printed a warning and exited with 0,
and the old image kept running.

**Cause.** The fix of [K12](bug-K12-registry-outage.md) made the stored digest a silent fallback. The server cannot know whether a submission is meant to
deploy the tag or only to change `env`, and it guessed the second.

**Fix.** Every failed lookup refuses the change. The user states the other intent with `keep_digests=true` (`--keep-digests`, `withKeepDigests`), and the
refusal names that option if the job has a digest to keep.

| Meaning of the option | Verdict |
|---|---|
| Ask the registry, and fall back to the stored digest | Rejected. The same command would deploy a new image or not, depending on the registry's health; it would wait 8 s for a hanging registry; and it would need a rule for refused credentials |
| Do not ask for a tag that the job has | Chosen. One result whatever the registry does |

The stored digest is read before the command reaches the leader. A client that sends a deploy and then a change with the option, without waiting, could thus undo
its own deploy. Such a change therefore first waits for its predecessor. Two different clients can still race, as for any put; `expected_version` prevents that.

**Tests.** `RegistryOutageApiTest`. `failedLookupOfAnUnchangedTagRefusesTheChange` got 200 for a 502 before the fix. It replaces a test that expected the fallback.
