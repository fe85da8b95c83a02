# K35: containers had no seccomp filter or masked paths

**Found by** an independent check of release 0.2.0 (a model). `/proc/self/status` showed no filter.

**Cause.** The runtime configuration had none.

**Fix.** `ContainerRestrictions` denies user namespaces, mounts, keyrings, BPF, io_uring and similar calls, and masks or protects parts of
`/proc` and `/sys`. It lists the denied calls, so a call of a newer kernel is allowed.

**Test.** `ContainerTest.containerCannotCreateAUserNamespace` and `kernelInterfacesAreMaskedOrReadOnly` failed without the fix. The tester's
reproduction on real processes passes.

**Cost.** A program that needs one of these calls must run without an image.
