# N345: behind a load balancer, an applied write was reported as refused

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** Two of three servers crashed between a commit and its response. nginx repeated the `PUT` on the third, which refused it, and `job run` exited with 1. The job had changed.

**Cause.** The client took each response for the outcome of the only delivery.

**Fix.** Only a server whose [clock reading](bug-H10-late-write-after-pause.md) a write carries can apply it. If a refusal comes from one server and the write had another's reading, the client
treats it as possibly applied, until a success or a refusal of the request itself, such as a 400 or a 409.

**Test.** `MockApiTest.transientRefusalOfAnotherServerBehindAProxyLeavesTheOutcomeUnknown`. The tester's reproduction exits with 3.

**Cost.** Behind a load balancer, a write that meets only 429 or 503 ends as unknown, at its timeout. So can one within 5 s of its server's restart; forgetting the readings with their connection caused [N467](bug-N467-reading-lost-with-connection.md).

**Limits.** Servers of 0.2.0 send no readings. A proxy that repeats a write on the same server goes unnoticed. A token's revocation between the two deliveries is [N576](bug-N576-revocation-between-deliveries.md).
