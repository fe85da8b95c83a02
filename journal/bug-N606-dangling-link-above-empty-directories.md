# N606: a dangling link above an empty directory or a plain-file artifact failed every start

**Found by** an independent tester of the workers (a model). Each task after the one that made the link ended as `start_failed`.

**Cause.** The fix of N520 looked for dangling links only above missing files of a record, which lists no directories, and only in archives.

**Fix.** Each unpacking of a task with an artifact in a volume looks for dangling links, also above a plain file.

**Test.** `TaskFeaturesTest.danglingLinkAboveAnEmptyDirectoryOrAPlainFileFailsNoStart` failed without the fix. The tester's cases on real processes pass.

**Cost.** One more listing of each archive at each start of such a task; not measured.
