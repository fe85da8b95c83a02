# N297: `env: {OPTIND: x}` fails the start

**Found by** an independent tester (a model), as a lead, which a developer repeated.

**Cause.** By reading: without an image, a shell sets the task's variables, and it requires a number in `OPTIND`.

**Status.** Open. No fix was attempted, and it has no test yet.
