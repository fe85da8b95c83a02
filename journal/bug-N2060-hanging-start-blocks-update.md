# N2060: a start that hung blocked updates and drains

**Found by** a model that tested the fix of [N1421](bug-N1421-late-reports-under-overload.md) on real processes. No release had it.

**Symptom.** A task's program, or the worker's `volumes/`, lay on a file system that did not respond. An update that removed the dependency never replaced the task.
The rollout failed at `progress_deadline`, and each later version waited again. A drain waited too. Version 0.4.0 replaced the task in 0.3 s.

**Cause.** Updates and drains now wait for a task's first report. That fix assumed that each wait without a report ends in a start or an error, but a volume's check and a program's `exec` can hang.

**Fix.** At each grant, the agent reports a task as preparing if it has been in its volume's check or in the driver for 10 s without a report. `tiller job status` shows what it waits for.
The time is the worker's, so slow servers do not trigger it, as they would a timeout on the leader. Waits for a lease, a launch or inputs depend on the servers, and are not reported.

**Cost.** One more pass over the worker's tasks at each grant, and one report for such a task. If it then starts and that report is late, N1980 applies.

**Limits.** An agent of version 0.4.0 sends no such report, and nor does one whose content budget cannot hold the launch of a task in its volume's check. `tiller task stop` ends the wait.

**Test.** Three cases of `SlowStartTest` failed without the fix. On real processes, both updates and the drain now proceed.
