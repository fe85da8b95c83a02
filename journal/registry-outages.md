# Registry outages

## Problem

A server resolves tags before the leader sees the request, and at `3d02ebf` every failed lookup was a 400 with `outcome: refused`. For the repeat of an applied
write that was false, and no job with a tag could be changed while its registry was down.

## Decisions

**The first result comes from the record of the key.** The server looks in its own state before it asks the registry, and after a read barrier
if the lookup fails. Submitting the unresolved job and letting the leader find the key would be shorter, but the record can expire in between, and the job
would then be stored without a digest.

**The stored digest is only a fallback.** Using it whenever a tag is unchanged would spare the lookup, but a pipeline that pushes a tag and submits again
would no longer deploy. A registry that says the tag is gone is believed.
The fallback was a mistake too, and is now the user's choice; see [N720](bug-N720-deploy-during-registry-outage.md).

**An unknown error is transient.** skopeo 1.9.3 exits with 1 for every failure, so its text decides. Against a mock, 401, 403 and 404 each gave one of
two or three texts, depending on the body; a 429 was retried by skopeo until its own timeout. Refusals are listed, and the rest gives 503, since a wrong 503
costs retries while a wrong 400 ends a deploy.

In a batch, that 503 belongs to its item. As a failure of the request, one team's registry would have stopped the items after it.

The first mock, the JDK's `HttpServer`, made every lookup time out, probably because skopeo tries TLS first and that server waits for the end of a request line.
