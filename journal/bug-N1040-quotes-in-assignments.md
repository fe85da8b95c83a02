# N1040 and N1046: picocli's handling of option values

## Problem

`tiller apply DIR --var 'size=27" wide'` printed two `[picocli WARN] Unbalanced quotes` lines, which repeat the value in a CI log. `job dispatch` did the same for a parameter.
Picocli splits a map option at `=` while respecting quotes, whatever the parser's settings.

## Options

| Option | Result |
|---|---|
| Turn picocli's tracer off | Hides the warning only. Among 8,000 random values of quotes, backslashes, `=`, letters and spaces, `\"\"" ` arrived as `\"\" "`, and `\"\""` threw `NoSuchElementException` |
| **Split at the first `=` in a converter** | Chosen: `Assignment`. The value is never interpreted |

The first two versions of the test passed without the fix: picocli warns only if text follows the quote, and did not with a second `=` before it.
The worker's `--meta` and `--host-volume` are still map options.

N1046: `--max-parallel-jobs 0` printed "Could not invoke void ...", because picocli wraps every exception of an option's setter except `ParameterException`.
