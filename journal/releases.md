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

SPEED

## Checks

`ReleaseTest` in `simulator` crashes leaders at random times during an apply and its revert, and checks the limit after every entry. `JobModel` checks that each job gets the uploaded spec, once.
Five patches in `simulator/safeguards` remove the limit's recovery, the halt, the two conditions of a start, and the check of the owner before a prune; tests caught each. The random seeds contain no releases.

Variants of a job file with variables and of three variable files (encodings, line endings, comments, quotes; 124 in all) gave no misread and no crash. 30 were rejected, for an invalid name, invalid syntax or a missing value; of those whose cause the summary cut off, three were read, and each named it.

## Known limits

- A job with an image tag is uploaded, and its registry asked, on every apply without `--keep-digests`. That was not timed at size. A part has at most 32 different images, so that its lookups fit its timeout.
- The quota check compares totals after the rollouts. One job that trades count for size needs the larger of both meanwhile, and can still be refused in mid-release, which halts it.
- Each job of a file keeps the file hash of its own last upload. After a change to one of them, that file is parsed on every apply, and one file is parsed by one thread.
- A release that needs the workers' capacity of its pruned jobs stays blocked, since prunes go last. `--dry-run` says so.
- A purged batch job looks like one that was collected, so an apply does not run it again.
