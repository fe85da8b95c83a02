# C4: repeating a command after exit status 3 ran it twice

**Found by.** An independent tester of the clients (a model).

**Symptom.** With its response withheld, a repeated `job restart` ran a batch job twice, `task exec` ran its command twice, and `token create` left a
token whose secret was never printed.

**Cause.** Each process generated new keys, and only `job dispatch` took one.

**Fix.** Every command takes `--idempotency-key`, derives the keys of its writes from it, and prints it when an outcome is unknown. `token create`
derives the secret from the key and the caller's token, and a repeat takes the expiry from the stored token, so that both attempts send the same body.

**Tests.** `UnknownOutcomeTest`: the printed key, and repeats of `job run`, `job restart`, `task exec`, `token create` and `token revoke`.

**Cost.** A repeat without the key is a new command: nothing distinguishes it from a second restart that the user intends. Whoever has both the
creator's token and the key can compute a created secret, so a key should be random, as the default is.
