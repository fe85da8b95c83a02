# X7 to X10, X12, X25, X29: an import guessed what paths and references mean

**Found by** a model that compared the importer with Nomad's source. Text that was no path was rewritten, `/alloc` in a template was not, a script in `local/` could not start, a quoted reference stayed literal, and each launch of a job had the same ID.

**Cause.** Nomad resolves paths, programs and references at the task's start, and the importer replaced text without checking its context.

**Fix.** Whether text is a path cannot be decided, so each rewrite has a note, and each literal path that remains has a finding. A program is looked up among the job's files as in Nomad. A reference that a shell may not expand is reported, as is a variable without a value that a script reads. Metadata is translated before it is inserted.

**Cost.** Some findings concern text that is no path, or a quote that is harmless.

**Test.** `ImportFidelityTest`, of whose 60 cases 56 fail on 0.4.0. On the rerun, each input that first showed these bugs kept its meaning or got a finding.
