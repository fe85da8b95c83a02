# I14: one worker's malformed `--address` broke Prometheus discovery

**Found by.** An independent tester of inputs (a model).

**Symptom.** With `--address HOST:PORT` on one worker, the list of all targets gave 500.

**Cause.** Nothing checked the option, and formatting a target threw.

**Fix.** The agent refuses it. For a worker that has registered with one, discovery drops the port, or omits the target if no host is left. The server
does not refuse such a worker, whose tasks would then stop at an upgrade.

**Tests.** `AgentOptionsTest.addressMustBeAHostWithoutAPort`, `DiscoveryEndpointsTest`.
