# N296: a script whose interpreter is missing ends as `failed`

**Found by** an independent tester of the workers (a model), as a lead, which a developer repeated.

**How it showed.** The task ended as `failed` with exit code 127, although its program never ran, which is otherwise `start_failed`.

**Status.** Open. No fix was attempted, and it has no test yet.
