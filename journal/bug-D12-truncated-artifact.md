# D12: a stop during the unpacking left a truncated file

**Found by** an independent tester of data and secrets (a model). Every later task ran with 13 MB of a file of 256 MiB in its volume.

**Cause.** Files were written in place, and existing ones were skipped.

**Fix.** The records of K20 list the files that are about to be written, and the next start deletes them.

**Test.** `TaskFeaturesTest.interruptedUnpackingLeavesNoTruncatedFile` fails without that deletion. The tester's reproduction on real
processes passes.

**Cost.** Syncs when an artifact is first unpacked into a volume.
