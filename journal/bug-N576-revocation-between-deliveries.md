# N576: behind a load balancer, a 401 or 502 was reported as a refusal of an applied write

**Found by** an independent tester (a model), by reading the fix of [N345](bug-N345-refusal-behind-load-balancer.md).

**Symptom.** On real processes, a write applied, its response was lost, and its token was revoked. nginx repeated it on another server, which answered 401, and `job run` exited with 1.

**Cause.** The client took every 4xx, and a server's 502, for a refusal that each server would have given. But a 401, a 408 and a 502 depend on the moment or on the server.

**Fix.** These leave the outcome unknown if the write had another server's clock reading. A 403 still counts as a refusal, because the server [says if it is none](bug-N577-repeat-in-lost-namespace.md).

**Test.** `DispatcherTest.onlyARefusalOfTheRequestItselfRulesOutADeliveryToAnotherServer` failed without the fix.

**Cost.** Behind a load balancer, a running client whose token has ended reports its writes as unknown, at their timeout. A `task exec` that its worker refuses can end as unknown there too.
