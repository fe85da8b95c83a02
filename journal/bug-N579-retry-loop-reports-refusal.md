# N579: the manual's retry loop reported a refusal although its first attempt could apply

**Found by** an independent tester of the clients (a model), by reading.

**Symptom.** The first attempt exits with 3. Its repeat finds no quorum and exits with 1, and so did the script.

**Cause.** An exit status describes one attempt, and the script passed on the last. The CLI cannot tell a repeat from a first attempt while no server can look up the key.

**Fix.** The script exits with 3 if any attempt has.

**Test.** `RetryLoopExampleTest` runs the script from the manual, and failed with the former one.

**Cost.** None: the product's code is unchanged.
