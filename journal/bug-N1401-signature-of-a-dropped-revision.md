# N1401: signing for a task of a dropped revision ended the server

**Found by** the first full-size run after [the fix of N1520](bug-N1520-identity-wave.md), which caused it. In three runs servers exited within seconds of the wave's start, in two of them all five. A run at `--scale 0.05` had not shown it, because it needs a backlog of signatures or a renewal.

**Cause.** The scheduler kept a task's packed template from its request, and unpacked it with the state at the time of the signature. A job that is updated often can drop that revision, and its content, while the task is still stopping.

**Fix.** The template comes from the state in which it is unpacked. A task without its revision gets no JWT, as it gets no other inputs.

**Test.** `IdentityInputsTest.stoppingTaskOfADroppedRevisionGetsNoJwt` failed with "content is missing".
