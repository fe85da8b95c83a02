# N1501: a successful `task exec` advised a repeat

**Found by** a rolling upgrade on real processes (a model's test). `task exec -t ID -- echo hi` printed `hi`, exited with 0, and added `to repeat this command safely, use --idempotency-key=...`.
Against a mock server that leaves the input unanswered, that happened in 1 of 15 runs.

**Cause.** The command had exited while a request with its input was in flight. The CLI's exit closed the client, which failed that request with an unknown outcome, and every such failure printed the key.

**Fix.** Requests with input or a terminal's size print no key. One that fails while the command runs is still reported, and kills the command.

**Test.** `MockApiTest.inputOfUnknownOutcomePrintsNoIdempotencyKey` gives the input that outcome without the race, and failed without the fix.
