# N1541: a counted resource in use was deleted without a warning

`tiller resource delete solver` printed `deleted` while jobs used the resource. Their tasks kept running, so the mistake showed only when one had to be replaced, and waited.

| Option | Result |
|---|---|
| Delete it, and print a warning | The damage is done, and a script does not notice |
| Refuse while tasks hold units | Misses a scheduled job between its runs, and a job that waits |
| Refuse while an unfinished job names it, unless forced | Chosen. Secrets have this rule, and `Deletions` now serves both |

As for a secret, the server checks before it submits the command, so a job that is created at the same moment can still lose its resource. It then waits, with that reason.

**Test.** Both cases of `ResourceApiTest` failed without the fix.
