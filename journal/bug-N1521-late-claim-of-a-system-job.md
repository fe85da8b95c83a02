# N1521: later jobs filled the workers of a new system job

**Found by** `wave --with all --weight 20` on a busy machine, as `task_starved` of system jobs. I first took it for an error of the checker, because the system task still fitted when it was overtaken. But that is what a [claim](capacity-claims.md) promises to prevent.

**Cause.** A system job got its claim in its first pass, which waits for its namespace's share of the leader's time. With a weight of 1 against 20, the passes of the first two system jobs used that share up.
A log of the passes showed the first pass of three others 8 s later, after 15,000 more tasks had been placed. The system jobs then preempted 22 running tasks. At equal priority they would have stayed blocked.

**Fix.** The command that starts a system job also makes its claim. Such a command is decided serially, as the job's passes are.

**Runs.** Before the fix, three of four setups with these system jobs and tiny services reported `task_starved`, and all four preempted 7 to 27 tasks. After it, two runs of `wave --with all --weight 20` had no violation; the one that logged preemptions had none.
An earlier run had also reported two `healthy_task_stopped` with the reason `JOB_STOPPED`, and kept no records. None of these runs did. They may have been such victims, whose need the checker did not see.

**Not chosen.** A first pass outside the fair queue would let a namespace take the leader's time with many system jobs.

**Remains.** A large job, and a system job whose dependencies complete, still claim from their first pass.

**Test.** `CapacityClaimTest.systemJobClaimsCapacityBeforeItsFirstPass` failed before the fix.
