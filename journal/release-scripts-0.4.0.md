# The scripts of earlier bugs, on 0.4.0

Earlier testers left 196 scripts, each of which shows one bug on real processes. They are not in this repository. A tester who wrote none of the fixes (a model) ran them,
read the end of each log of the first run, and tried variations of the triggers. The machine had 32 cores and a load of mostly 80 to 250.

## Results

| Commit | Scripts | Run | Hold | Others |
|---|---|---|---|---|
| `ccec5f2d` | Unchanged | 196 | 185 | The 11 below |
| `b6b965fc` and `01c309f2`, 98 each | Seven adapted | 196 | 195 | S24 |
| `5d52d2bd` | Those 11, N90, the ids from N700, and 13 that the last fixes could affect | 33 | 32 | S24 |
| `48a5f8e8`, the final code | Canaries, volumes and preemption, and S24 | 13 | 12 | S24 |

N90, N700 to N702 and N710 to N714 held in every run. They had never been run on their fixes. N90 stops no task, but acknowledged no write for 19 s in one run and 84 s in another.

| Id | Why it did not hold | The adapted script |
|---|---|---|
| S24 | An open bug, which the README lists. The job's status now names the remedy | None |
| K12 | On purpose: a change during a registry outage needs `keep_digests` ([N720](bug-N720-deploy-during-registry-outage.md)). The changelog has the step | Passes that option |
| W8 | On purpose: the worker restarts the crashed service in place, so its task is rightly running. The changelog has the feature | Sets `attempts: 1`, and still requires the exit code 7 |
| O8, O12, O17 | On purpose: workers of 0.1.0 are refused. The changelog has the step | Use 0.3.0. O8 fills its state under a larger heap, and then has 132 MB in a budget of 107 |
| W1 | The worker refuses so many tasks under a low limit of open files, as 0.3.0 did | Lowers the limit after their start. The supervisor then had 240 of 240 descriptors open |
| C4 | Its proxy withheld the response to a read that precedes the exec, as with 0.3.0 | Withholds responses from the exec request on |
| S8, S10, S12 | The machine ran out of memory, and their requests timed out | None. They hold in all later runs |

For the last row: during those three minutes the load rose from 250 to 850, the pressure of I/O from 2% to 92%, and a shell loop with a sleep of 10 s took up to 34 s.
Five servers of another script each logged that they had not run for 73 to 102 s in total. That script lost its four tasks then, and none in three other runs. One variation timed out too, and held afterwards.

K22 holds, but its request to 127.0.0.1 no longer connects, because of [N721](bug-N721-mapped-port-address.md)'s fix.

## Variations

All ran on `ccec5f2d`, except those of N608, N517 and L22 (`b6b965fc`).

| Id | Tried | Result |
|---|---|---|
| N90 | Twice the busy loops, and four times the writes | **With both, tasks stopped in 4 of 4 runs**: [N1460](bug-N1460-promises-need-answers-within-3-s.md), open |
| N701 | Syncs of 1.5 s and a routine stop. With 800 ms: restarts, a transfer, and a kill of the leader with a follower | One election for each change of leader, and no stopped task. Writes waited 6 to 7.5 s, and 12.4 s with the slower syncs |
| N702 | Syncs of 1.5 s. With 800 ms: a revocation, a secret, a backup and the three rotations | No election. **`rotate-ca` timed out in 2 of 2 runs** (N1461, open, no test), and succeeded with `--request-timeout 60s` |
| N700 | A pause of the leader and a follower for 4 s, and of all servers for 6 s | No write failed |
| N704 | A new job every 0.4 s that prefers a paused worker | Only the first went to that worker |
| N710, N711 | Artifacts whose server answers 429 or 503, resets, truncates, stays silent, stalls, or sends a byte a second | All completed with `at_most_once`, after 27 to 63 s |
| N712 | Three jobs at once, a gang and a system job as preemptors | The service kept all its tasks |
| N713 | A system job, extra slots, scaling, two changes of leader and an agent's restart | Within the budget. **An update during the outage stopped 6 of 6 tasks, and emptied discovery.** That was [decided](bug-N713-health-checks-restart-every-task.md), and the manual now warns of it |
| N714, N716, N717 | Seven sets of changed fields, `apply` and reverts. A stop, a drain, a preemption, a gang and a lost worker | No completed or interrupted slot ran again. `attempts: 0` is refused by `run`, `plan` and `apply` |
| N720, N722 | `apply`, schedules, init and sidecar images. A cached private image, and another namespace's secret | Hold |
| N715, N719, N721, N723 to N725, N727, N512, N531, W21, N454, N591, N608, N517, N296, L22 | One to thirteen each | Hold |

Not tried: N703 (it needs a large fleet), N733 (AppArmor), N740 (the web UI), N384, N518 and N621.

## The lesser bugs of 0.3.0

Each is fixed according to its journal file or the manual, or is in the README's known issues, with one exception. The CLI still could not list failed tasks, a part of [N729](bug-N729-failed-slots-not-listed.md), and now has `task list --failed`.
N728 to N730 were also tried on real processes. N632 and T7 are closed by argument only.

## Safeguards

`bin/check-safeguards` caught 163 of 164 removals on `ccec5f2d`. The patch `round-ungranted-port` had no context, and after other edits `git apply` chose the nearer of two equal lines, which was the wrong one.
Five more patches matched several lines. All six now have context, and are caught. After the simulator's checkers had been widened, 17 related patches were run again, and caught.

## Changed tests

| Test | Finding | Change |
|---|---|---|
| `HeapSizerTest` | It had lost the case of an interval that precedes a growth | Restored. It fails with the wrong heap size in `HeapSizer` |
| `UploadTest` | It had its own copy of the loop that splits parts | It runs `Upload` against a mock server, and fails without the split |
| `IncrementalSnapshotTest` | The bounds are right, since parts now hold jobs too: 1,287 and 198 bytes. Nothing showed that the power losses still span a rewrite | It asserts both outcomes of the rewrite, in 59 power losses instead of 39 |
| Seed 6,039,447 | No rollout awaits promotion in it any more, so it does not cover N565 | `LateCanaryTest` also runs a system job, and fails if the status stays `AWAITING_PROMOTION` |
| `RandomWorkload` | Gangs, devices, seats and downloads draw numbers only in their own seeds. The fixed seeds now stop a job before they change its type | None |

The exemptions of [N1482](bug-N1482-checkers-false-alarms.md) and [N1081](bug-N1081-checker-assumes-fast-reports.md) were read and accepted. One is wider than its reason: if a download fails on all workers,
`ProgressChecker` accepts any number of outdated tasks after a successful rollout, also of a service whose workers were never silent.
