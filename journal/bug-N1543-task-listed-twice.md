# N1543 and N1544: two faults in the CLI's output

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| N1543 | `job status` of a crash-looping job listed two tasks twice, as `stopped` and as `starting` | The command reads the newest tasks and then the failed ones, and dropped only rows that were equal in every field | It drops by task id, and keeps the row of the later read |
| N1544 | `job stop -n billing web` printed `web: stopping` among lines that said `billing/web` | That one message did not use the shared formatter | It does |

**Tests.** `MockApiTest.jobStatusListsOnceATaskThatFailsBetweenItsReads` and `jobStopNamesTheNamespace` failed without the fixes.
