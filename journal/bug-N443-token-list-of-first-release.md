# N443: `token list` failed against a server of 0.1.0

**Found by** an independent tester of the operator's tools (a model), as a lead. The CLI exited with a `NullPointerException`.

**Cause.** That version has no namespaces, and omits the field.

**Fix.** The client reads a missing list as `*`, which is what such a token may use.

**Test.** `MockApiTest.tokensOfAServerWithoutNamespacesAreListed` failed without the fix.

**Cost.** None measured: only the decoding of a response changed.
