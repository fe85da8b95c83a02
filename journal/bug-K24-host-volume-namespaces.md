# K24: every namespace could mount every host volume

**Found by** an independent check of release 0.2.0 (a model). That included the logs of all tasks.

**Cause.** A host volume had no list of namespaces.

**Fix.** `--host-volume-namespaces` sets one, which placement and the worker both check.

**Test.** `TaskFeaturesTest.hostVolumeIsRefusedToANamespaceToWhichItIsNotOffered`. It passes; the fix is older than this file, and I did not
run the test without it.

**Cost.** Without the option, only `default` may mount the volume.
