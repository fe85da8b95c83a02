# N440: an empty line on standard input emptied a secret

**Found by** an independent tester of the clients (a model), as a lead. `echo "$UNSET" | tiller secret put NAME` replaced the value with an empty one.

**Cause.** The CLI refused empty input before it removed the line ending and the byte-order mark.

**Fix.** It checks the value that it would store.

**Test.** `MockApiTest.emptyLineOnStandardInputStoresNoSecret` failed without the fix.

**Cost.** A script that stores an empty value on purpose must pass `''` as the argument.
