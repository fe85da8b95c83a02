# What a version means: reverts, entity tags, restarts and skipped runs

Five wrong answers had one cause: a record lost a fact that a later decision needed, and the decision guessed.

## A revert reset the count

A definition without `count` keeps the job's count, but the stored version has a number like any other. Deploy twice, scale to 4 and
revert gave 1 task. The automatic revert had the same fault if the scaling came before the failed deploy.

| Option | Why not |
|---|---|
| A revert always keeps the count | It breaks the documented "submits an earlier version again" for files with a count |
| Keep the count unless it is the only difference | Not idempotent: the second of two equal reverts finds only the count different, and scales down |
| One bit, "the file had no count" | A scaling is a version too, and usually the stable one that the UI offers. Either it cannot be undone, or a rollback to it loses capacity |

`JobVersion.count_origin` has three values. A revert restores a count that a definition set, or that of a scaling which only scalings have followed.
Versions from 0.2.0 do not have the fact, and behave as before.

## An entity tag matched a job's successor

Versions restart at 1 after a purge. The first plan was a new creation id in the job's record. It is not needed: `run_id` already differs
between two creations, and whenever it changes within one job (a stop and a new submission), the version changes too. So jobs stored by
0.2.0 are protected as well. The tag stays bare until feature level 3, because an old server would match the long form with nothing.
The web UI sent `expected_version`, which has the same weakness, and now sends `If-Match`.

## The history credited the wrong token

A version's difference was taken from the previous *retained* version. Exact attribution needs the deleted specs or stored differences,
which the state budget would pay for in every job. The history now marks the gap, in the API, the CLI and the UI.

## A restart during a canary

Restarting the stable tasks too needs a second new revision, for the stable version, and two rollouts at once. The restart is refused
instead, unless the canaries promote themselves.

## A dependent used the previous run

A skip only advanced `last_launch_at_ms`, and a dependent then fell back to the last child. Recording each skip would miss the causes that
skip nothing explicitly, such as moving the schedule to a time that has passed today. The rule is therefore stated on the result: the last child must have been
launched at or after the time that was due. The cost is that moving a daily schedule from 01:00 to 01:05 at noon fails hourly dependents until the
next run or a dispatch. The reason names the cause, and that was judged better than a run on old data.
