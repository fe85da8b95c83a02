# N1401: signing for a task of a dropped revision ended the server

**Found by** the first full-size run after [the fix of N1520](bug-N1520-identity-wave.md), which caused it. A server exited 8 s into the wave. That run lost its stack trace; this cause was found in the source, and reproduced in a test.

**Cause.** The scheduler kept a task's packed template from its request, and unpacked it with the state at the time of the signature. A job that is updated often can drop that revision, and its content, while the task is still stopping.

**Fix.** The template comes from the state in which it is unpacked. A task without its revision gets no JWT, as it gets no other inputs.

**Test.** `IdentityInputsTest.stoppingTaskOfADroppedRevisionGetsNoJwt` failed with "content is missing".
