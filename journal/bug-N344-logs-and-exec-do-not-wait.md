# N344: `task logs` and `task exec` did not wait for a restarting agent

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** Started while the agent was absent for 6 s, both exited after 2 s, although docs/cli.md promises a wait.

**Cause.** Only the later requests of a stream were repeated after a 502.

**Fix.** The first requests are repeated too, but only if the worker is not connected. Any other 502, such as that of a simulated worker, would only be delayed. An exec's key makes its repeat safe.

**Test.** `MockApiTest.firstRequestWaitsForAWorkerThatIsNotConnected`. The tester's reproduction passes.

**Cost.** For a worker that is down, both fail after `--request-timeout`.
