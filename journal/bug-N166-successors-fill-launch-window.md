# N166: tasks that waited for their predecessors kept other tasks from starting

**Found by** a reading of the fix of [W16](bug-W16-launch-window.md). On real processes, 36 successors with a file of 240 kB waited for tasks
that ignored SIGTERM, and another job's task on that worker did not start in 30 s.

**Cause.** A launch leaves the gateway's window of 8 MiB with the worker's first report, and a waiting task had none.

**Fix.** Once the waiting launches exceed 1 MiB, the agent reports further ones as preparing, and charges them to the worker's budget of content.

**Not chosen.** A gateway could order such tasks last. But each would return to the window at its predecessor's end, and could displace a
task that has started, which the agent would kill.

**Test.** `AgentTest.largeLaunchesThatWaitForTheirPredecessorsAreReported` failed without the fix. The script on real processes passes.

**Cost.** One report for each such task. Tasks beyond their namespace's share of the budget still fill the window;
`AssignmentSenderTest.unreportedSuccessorsHoldBackNoLaterTask` is expected to fail.
