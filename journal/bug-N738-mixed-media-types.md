# N738: an OCI manifest with Docker's layer types cannot be unpacked

**Status.** Open. No fix was tried.

**Reproduction.** The image `docker-layer-type` of `bin/lib/test-registry.sh` has an OCI manifest whose layer has the media type `application/vnd.docker.image.rootfs.diff.tar.gzip`.
Its task ends as `START_FAILED`, with umoci's "blob is not correct mediatype". The .NET SDK is reported to have produced such manifests; the SDK itself was not run.

**Cause.** skopeo 1.9.3 converts a manifest only if the manifest's own type differs from the destination's, so `ImageTransfer` copies this one unchanged. umoci 0.4.7 accepts only OCI's layer types.
The layer's content is valid, so a fix can rewrite the type in the local layout, after skopeo has verified the digest.

**Workaround.** Build the image again with one format's media types. Converting the existing image with skopeo does not work. Each row was checked with the worker's `skopeo copy` and `umoci raw unpack` commands:

| Image | Result |
|---|---|
| The same layer, pushed with only OCI's types or only Docker's | It unpacks |
| The mixed image after `skopeo copy --format oci`, or a copy through `oci-archive:` or `dir:` | The copy succeeds, and umoci fails as before |
| The mixed image after `skopeo copy --format v2s2`, or a copy to `docker-archive:` | The copy fails with "Unknown media type during manifest conversion" |

**Test.** `MixedMediaTypesTest` is an expected failure.
