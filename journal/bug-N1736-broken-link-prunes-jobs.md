# N1736: `apply --prune` stopped the jobs behind a link that it could not follow (also Q5, V6)

**Found by** three testers (models), on real processes.

**Cause.** `Files.walkFileTree` passes such a link to `visitFile`, which skipped it for lacking an extension.

**Fix.** A link that cannot be followed refuses the apply, and the error names the link and the cause.

**Cost.** A broken link to anything else refuses it too, unless its name starts with a dot.

**Test.** `ApplyTest.linkWithoutATargetPrunesNothing` failed without the fix. The three reproductions on real processes pass.
