# N1440: after an outage, an agent took its healthy supervisor for hung

**Found by** the logs of the [release's check of the promises](release-promises-0.4.0.md), whose checkers had passed those runs. Six agents logged `the supervisor left 6 lease extensions unanswered`,
in the cases that were read within milliseconds of their first grant after 8 s or more without one. Each then closed its connections to the supervisor and to the servers, and attached again. No task was seen to stop for it,
but the agent can discard unsent extensions that way when the leases are nearest to their end, and many workers reconnect at the same moment. Simulated workers have no supervisor, so no benchmark could show it.

**Cause.** A supervisor counts as hung after five unanswered extensions and 5 s of silence. The silence was measured from its last event, and a supervisor that gets no extension has nothing to answer.
When commits resume, the grants of all waiting renewals arrive at once, faster than the first answer.

**Fix.** The silence begins no earlier than the first unanswered extension.

**Test.** `SupervisorWatchdogTest.burstOfGrantsAfterAnOutageIsNoHang` failed with the former rule. The harness now reports that log line too, and has not seen it since.
