# C16: writes that take no body ignored one

**Found by.** An independent tester of the clients (a model).

**Symptom.** A delete or restart with `{"expected_version": 77}` applied.

**Cause.** Nothing read the body of a route without a body type.

**Fix.** Such a route answers 400 unless the body is empty or `{}`.

**Tests.** `RepeatedWriteApiTest.writeThatTakesNoBodyRefusesAField`.
