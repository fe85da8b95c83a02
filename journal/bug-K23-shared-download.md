# K23: a hash gave another namespace's artifact

**Found by** an independent check of release 0.2.0 (a model). A URL that gave 404 yielded the cached file, and one that hung blocked the
other namespace's start.

**Cause.** The cache's key was the hash alone.

**Fix.** The key has the namespace and its creation id.

**Test.** `TaskFeaturesTest.namespacesShareNeitherACachedArtifactNorItsDownload`. It passes; the fix is older than this file, and I did not
run the test without it.

**Cost.** Each namespace downloads its own copy.
