# O12: on a worker of 0.1.0, a job outside `default` got a wrong `TILLER_JOB`

**Found by** an independent tester of the operator's tools (a model). The value was `routing/planner`, and `TILLER_NAMESPACE` was missing.

**Cause.** That supervisor knows no namespaces, and nothing kept such jobs away from it.

**Options.** The server cannot add the variables to the launch, because that supervisor overwrites them. Sending the local name would merge the slots of two namespaces' jobs in the agent.

**Fix.** Such a job's effective placement has the constraint `supervisor_version != 0.1.0`, and an `exec` worker that reports no version counts as 0.1.0. The stored spec is unchanged.

**Test.** `OldWorkerPlacementTest`, which failed without the fix.

**Cost.** Such tasks that already run on a supervisor of 0.1.0 are moved or stopped; the changelog has the upgrade step.
