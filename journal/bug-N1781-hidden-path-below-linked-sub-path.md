# N1781: a later hidden file stayed visible below a `sub_path` that is a link

**Found by** an independent tester (a model), on real processes.

**How it showed.** A task with `sub_path: current` still read a key 10 s after it was created in the link's target.

**Cause.** The monitor compared the `sub_path` as written. Such a link was refused only if a hidden path existed already.

**Fix.** The monitor [reads the kernel's mount tables](hidden-path-covers.md), so the refusal is gone too.

**Test.** `SandboxTest.laterHiddenFileIsHiddenBelowASubPathThatIsALink` failed without the fix. The tester's script passes.

**Cost.** See the same entry.
