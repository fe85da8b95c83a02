# Releases: `tiller apply`

## The problem

A deploy of 200 services from a repository took `sed` for values, `comm` for pruning and the old files for a rollback. All 200 updated at once, so healthy tasks fell from 200 to 10.
A plan that exceeded the quota in total passed, and the run then applied 10 jobs and refused 190. 40,000 jobs took `job run` 44 s. These figures are those of the request; they were not measured again.

## Records

Four record types, in a store of their own (`core.state.releases`), so that no job record, fork or join changed:

| Record | Key | Holds |
|---|---|---|
| `Release` | Name | Status, counters, and the ids of two change sets |
| `ReleaseJob` | Job name | The owner, the job's run id and version, and the client's fingerprint |
| `ChangeSet`, `ReleaseChange` | Set id, job name | An upload, the latest apply's changes with their statuses, or the undo set |

A set keeps the sum of its hashes and charges, so deleting one of 40,000 changes is one record in the log and constant time in apply. Only a lone replica hashes the deleted changes again (`RecordHashes`).

Options that were considered and not built:

- **The owner as a field of `Job`.** It would vanish with a finished batch job after 24 hours, and the next apply would run a migration again.
- **A revert by version numbers.** A job keeps six versions, and a pruned job is deleted after 24 hours, so "every job" would not hold. The undo set stores the unpacked spec instead.
  That costs a second copy of each changed spec in the log and the budget. A revert still uses `RevertJob` while the version is retained, because that skips the canaries.
- **Packed specs in change sets.** They would need references in the content store, and in its incremental snapshots. As `bytes`, a spec costs followers no parsing and one object.
- **A lock during the upload.** An interrupted CLI would block the release until a timeout, and a dry run would block real applies. Uploads are independent instead, and the start is a compare-and-set on `generation`.
  The number alone would not do: a blocked apply can resume between another client's list and its start, so each submitted change raises the generation too.
- **A dry run without an upload.** The total quota and cycles need all jobs at once, which one request cannot carry. Summing in the client would leave API users without the check. So a dry run uploads, plans and discards.

The undo set is an ordinary change set, so a revert is an apply whose upload exists already, and the leader starts it with one record.

## Decisions that users see

| Question | Choice, and why |
|---|---|
| The default limit | 5% of the existing jobs, plus one for each success, up to 20%. A fixed 10% takes 10 waves for 200 jobs, and this takes 7 while a bad version reaches 10 jobs instead of 20. A start at one job would let one slow rollout delay everything |
| New jobs | Not limited by default, since they make nothing unavailable. An explicit limit covers them |
| Canaries that await promotion | They leave the limit, or one such job would stop a small release with exit status 0 and most jobs not deployed. Prunes wait for them |
| Batch jobs | Done once saved. "Done once started" makes the outcome a race with a quick failure, and "once finished" lets a long job block the next apply |
| An apply after a halt | It keeps the undo set, so a revert never restores a half-applied mixture. The job that failed goes first |
| A second revert | Changes nothing. If it toggled, a retried CI step would deploy the bad version again |
| A full quota | Shrinking jobs go first. Prunes go first only in a namespace that needs it. A refused change is tried again after each active one ends, because rollouts hold quota for both sizes |
| A job run again by hand | It has another run id, so the release does not own it, and never prunes it |
| The token | Checked at the start only. CI tokens are often revoked when the pipeline ends. A namespace that a release uses cannot be deleted, so a revert cannot reach a later namespace of that name |
| Variables | `$(var.NAME)`. `${var.NAME}` breaks YAML's `[a, b]` and resembles a task's `${NAME}`; `%{NAME}` cannot start a plain scalar and is curl's syntax; `((NAME))` is shell arithmetic |
| Values | Replaced in the parsed tree. That is not enough: the worker expands `${X}` in arguments, and the server renders `{{secrets.x}}` in templates, so both are escaped. A shell script has no general escape, so other than inert characters are refused there |

A first draft began the undo set at the first changed job. A revert of an apply that had halted before any change would then have undone the apply before it. The set now begins at the start, if the apply plans a change.

## Results on real processes

200 services of one task with default settings, on three servers and two real workers, with the machine's load above 100:

| Step | Time | Fewest healthy tasks |
|---|---|---|
| First apply | 8.0 s | |
| An update of all | 28.6 s | 160 |
| A version that exits at once | Halted after 7.1 s, with 10 jobs touched | 190 |
| Its revert | 4.4 s | |

With simulated workers and `min_healthy: 0s` on that machine, before files were skipped:

| Jobs | First apply | No change | Dry run of an update | Update |
|---|---|---|---|---|
| 10 | 2.3 s | 0.8 s | 1.9 s | 1.8 s |
| 200 | 3.6 s | 0.8 s | 2.8 s | 2.1 s |
| 4,000 | 7.6 s | 1.6 s | 3.5 s | 3.5 s |

The leader was killed at 1,789 of 4,000 updates with a limit of 100. The command exited with 0, and every job had exactly one new version.

## Speed

The targets for 40,000 jobs with 120,000 tasks are 5 s for a deploy, and 2 s to find that nothing changed. **The second is met, and the first is missed.**

`bin/time-apply 40000 2000 LINES` at commit 0c9722f3, on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC), which also ran five servers and 2,000 simulated workers. There is one file for each job,
and `min_healthy` is 0 s. Its vCPUs waited for the host for 64 to 184 s in a run of 48 to 67 s. Each row is one run. "Accepted" is the time until the servers began to roll.

| Job size | First apply (accepted, rolled) | No change | Update of all (accepted, rolled) |
|---|---|---|---|
| 200 bytes | 12.5 s (3.1, 9.2) | 1.3 s | 14.9 s (3.4, 11.4) |
| 200 bytes | 10.7 s (2.6, 8.0) | 1.1 s | 11.2 s (2.7, 8.4) |
| 2 KB | 21.1 s (7.6, 13.3) | 1.0 s | 16.7 s (4.8, 11.6) |

**The CLI.** Parsing 40,000 files of 2 KB took 23 s of CPU, half of it in the YAML library. On the loaded machine, one run each:

| Change | Wall | User CPU |
|---|---|---|
| None: C1 and the serial collector, whose pauses were 140 to 180 ms each | 5.2 s | 23 s |
| C2 and the parallel collector. Rejected; the likely cause is 32 threads that share the counters of profiled code | 11.3 s | 100 s |
| The parallel collector (`conf/apply.options`) | 3.8 s | 22 s |

No setting of the JVM would have reached 2 s, so an unchanged file is not parsed at all. A job's fingerprint has a hash of its file, of the variables that the file names, and the number of the file's jobs.
If the cluster has that many jobs with that hash, all as they were submitted, the file is skipped. That leaves 2.7 s of CPU. Hashing all variables instead would have made every file differ after each new image tag.
Two further changes were not measured by themselves: four C1 threads, and a pattern for `---` that starts with the literal. The old one began with a lookbehind, and its step had about a fifth of the samples.

**The leader.** In a profile of two updates of 4,000 jobs, the release's steps had 570 of the leader thread's 963 samples: 225 for polling, 228 for submitting, and the rest for its own records.
Each step polled 512 jobs, however recently it had seen them. A job is now polled every 20 ms, and a release polls at most 20,000 a second.
The first version of that made a new leader wait one interval too, which the test with a new leader in every round caught.

The same three runs at commit e6439ff9, with that polling, larger steps and four C1 threads:

| Job size | First apply (accepted, rolled) | No change | Update of all (accepted, rolled) |
|---|---|---|---|
| 200 bytes | 10.2 s (3.3, 6.7) | 1.4 s | 9.4 s (3.3, 5.9) |
| 200 bytes | 8.5 s (2.5, 5.9) | 0.9 s | 8.1 s (2.4, 5.5) |
| 2 KB | 15.0 s (5.5, 9.3) | 1.0 s | 14.4 s (4.8, 9.4) |

The rolling is 19 to 48% shorter, but that is no measure of the polling by itself: the runs did not alternate with the first three, the commit has other changes of the leader, and the vCPUs waited only 4 to 19 s.
The C1 threads show no gain in the time until the start, and about 6% less user CPU.

What remains: a release decides its job commands serially, while users' commands run in partitions. Handing them to the partitions needs the release's records in the same entry as each command's result,
and a partitioned round may defer a command to a later entry. That was not built.

**A later profile says that it would not reach the target.** In a first apply of 12,000 jobs, on a machine with a load of 80, the leader's thread had 1,268 samples:

| Part | Share |
|---|---|
| Deciding the release's job commands, and parsing their specs | 21% |
| The release's polls, its own records and its scan | 21% |
| Partitioned rounds, for passes, plans and reports | 24% |
| The rest, such as serial plans, timers and peers | 34% |

Only the first row could move to the partitions. If it cost nothing, the rolling of 5.9 s would take 4.7 s (a projection), after an upload of 2.5 s. A batch would also submit changes after a refused one, which now halts the release at once.

**The CLI now uploads each part as soon as it is parsed.** I expected that to hide the parsing, and have not seen it do so. Until a quota refused the apply of 40,000 jobs, alternate runs took 3.8, 4.3, 3.9 and 3.3 s before, and 4.3, 3.9, 3.7 and 4.4 s after.
The machine had a load of 50 on 32 cores, so it had no idle core to overlap on. The gain on an idle machine is not measured.

## Checks

`ReleaseTest` in `simulator` crashes leaders at random times during an apply and its revert, and checks the limit after every entry. `JobModel` checks that each job gets the uploaded spec, once.
Five patches in `simulator/safeguards` remove the limit's recovery, the halt, the two conditions of a start, and the check of the owner before a prune; tests caught each. The random seeds contain no releases.

Variants of a job file with variables and of three variable files (encodings, line endings, comments, quotes; 124 in all) gave no misread and no crash. 30 were rejected, for an invalid name, invalid syntax or a missing value; of those whose cause the summary cut off, three were read, and each named it.

## What a trial as a user found

| Id | Fault | Cause and fix |
|---|---|---|
| N1041 | A token without one of a release's namespaces got "no changes" instead of a refusal | The list of owned jobs was filtered like any list, so the CLI saw nothing to prune. It is now refused |
| N1042 | A revert left the count that the apply had set, if the earlier file had none | The undo copied that file's "keep the count". It now does so only if no apply since has changed the count, and a scaling accompanies `RevertJob` |
| N1043 | A revert stopped a healthy task for a spec whose secret was deleted | Only uploads checked secrets. A revert's check now does too |
| N1044 | A job that an apply had taken over stayed owned after the revert | The undo had no owner, and was not saved for an unchanged job. It has both now |
| N1045 | Renaming a job with a static port blocks until a user stops the old one | See [static ports](#a-rename-with-a-static-port) |
| N1047 | A prune failed an unchanged batch job that depended on the pruned one, without a warning | Only changed jobs were searched. The dependents of each pruned job now are too |

## A rename with a static port

The new job waited for the port, and the prune for the new job (N1045).

| Option | Why not |
|---|---|
| Prune whenever a release is blocked | It would stop a working service for a successor that may never fit |
| Prune first if two specs share a static port, as for a quota | The successor may fit on other workers. And a halt between the prune and the create would leave neither job running |
| **Prune when a blocked job would fit in place of a pruned job's task that has its port** | Chosen. It needs no record, since a new leader polls the blocked change again |

That prune ignores the limit of parallel jobs, which the blocked change may fill. The dry run applies the same rule. The successor still downloads its image after the stop.

## Repeats, and the dry run of a revert

`apply` ignored `--idempotency-key`, because a repeat has another upload and generation, so the servers would have refused it as another request. Leaving the body out of the request's hash would let a reused key drop a deploy silently.
The CLI sends a `content_hash` of its files and variables, which stands for the upload in that hash.

A revert has no upload to return differences, so its plan has them, for 1,000 jobs at most.

## Known limits

- A job with an image tag is uploaded, and its registry asked, on every apply without `--keep-digests`. That was not timed at size. A part has at most 32 different images, so that its lookups fit its timeout.
- The quota check compares totals after the rollouts. One job that trades count for size needs the larger of both meanwhile, and can still be refused in mid-release, which halts it.
- Each job of a file keeps the file hash of its own last upload. After a change to one of them, that file is parsed on every apply, and one file is parsed by one thread.
- A release that needs the workers' capacity of its pruned jobs stays blocked, since prunes go last. `--dry-run` says so.
- A purged batch job looks like one that was collected, so an apply does not run it again.
