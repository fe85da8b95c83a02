# N1978: the manual's patching script skipped a rack whose drain failed

**Found by** a model that ran the script on real processes.

**Symptom.** The rack was uncordoned without its patch, and the script exited with 0.

**Cause.** `set -e` ignores the first command of a pipeline, and a command substitution in a `for` list. So a failed listing of the racks was ignored too.

**Fix.** The script sets `pipefail`, and assigns the racks to a variable.

**Cost.** It needs bash.

**Test.** `PatchingScriptTest` runs the page's text, and failed for both commands before the fix. The original case now passes.
