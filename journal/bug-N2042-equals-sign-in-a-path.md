# N2042: a program whose path has `=` fails to start beside one of bash's variables

**Open, without a test. Found by** an independent tester (a model), on real processes. Version 0.4.0 started it where `/bin/sh` is dash.

**Cause.** Since the fix of N1969, such variables are set through `env`, which takes any word with `=` for an assignment. The start fails with a message that names the variable, as it already did beside a name with a dot.

No fix was tried. The earlier behaviour was worse: it changed or dropped those variables silently.
