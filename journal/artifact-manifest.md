# Artifacts in volumes: one manifest of content hashes

## The problem

`task-artifacts.sh` had grown to 524 lines and ten kinds of record. It guessed from ctimes and mtimes which files a task had changed, and parsed the
listings of `tar` and `unzip`. More than thirty files of this journal describe its bugs, many of them caused by an earlier fix. Four were open:

| Bug | Cause |
|---|---|
| [N512](bug-N512-zip-names.md) | `unzip` lists a name differently than it writes it |
| [N518](bug-N518-volume-mounted-twice.md) | A record belonged to an artifact, so an unchanged artifact kept the paths of a former mount point |
| [N621](bug-N621-needless-failure-behind-a-link.md) | Times cannot show that a moved file is unchanged |
| N723 | `--skip-old-files` hid that an added artifact's file was never written. With release 0.3.0 on real processes, the task started and read the volume's `mine` instead of the artifact's `seed`, with no message |

All four have one cause: what was recorded was not what had been written.

## The design

The program in `worker.unpacker` reads each archive once, with Commons Compress, and hashes each member while it writes it. It runs in the same sandbox and as the same user as the script did.
A volume has one manifest for each job. It maps a path in the volume to a hash and the artifact that owns it.

1. **Stage.** A member for a volume goes to a directory beside the manifest, and is synced. An invalid archive therefore changes nothing, and no partial file ever has a real name.
2. **Plan.** A file whose content has a hash in the manifest is replaced or deleted. An identical file is adopted. Any other file is the task's. If both versions of an updated artifact
   contain it, it is replaced after a backup. Otherwise it stays, and fails the start if the artifact is an added one.
3. **Apply.** Write an interim manifest with both hashes of each affected path, delete and rename, sync the directories, and write the final manifest.

After a crash every file is complete and has a listed hash, so any version can follow. Only the replacement of a task's file has to be undone. That removes the lists of pending and restored files
and the lock on the download. On real processes, a SIGKILL after 110 of 20,000 renames was followed by a correct revert, and then by a correct update.

Artifacts have no names, so `Succession` keeps the rule of [N270](bug-N270-two-predecessors.md) for telling an update from a removal and an addition. It decides only whether
unchanged files are deleted, whether changed ones are replaced, and whether a conflict fails the start.

### A file that a task has changed, and that the update contains too

| Option | Result |
|---|---|
| Replace it and keep its latest version, as 0.3.0 did | The service silently continues on a fresh seed database, and the next update overwrites the only backup |
| Fail the start | A task that edits its configuration could never be updated, or even reverted, without an operator |
| Keep it, and name it in the task's standard error | Built first (6ac22cd4), and reversed. A task that edits its configuration in place never gets the deployed version, although the rollout succeeds |
| **Replace it, keep every different version, and name the backup in the task's standard error** | Chosen. It is the rule that 0.3.0 documents, and loses nothing. Backups accumulate until an operator deletes them |

The reversal has two reasons. Jobs depend on the documented rule, and the change gave them an outdated configuration with only a line in a log. And of the two objections to the rule,
the loss of the backup can be removed without breaking it.

`Backups` links each such file into `replaced`, syncs, and lists the future manifest entries in `.replacing` before the first rename. A start that finds this list without those entries
in the manifest moves the backups back. I considered giving these files interim entries like the others, which needs no list. But a revert after a crash would then count as an update, and replace the task's file with the seed.
The interim manifest is now the previous one plus the affected paths, so that a repeated update is still recognized as one, and no volume gets its final manifest before all have their files.

A task's file that an update newly contains stays, as in 0.3.0, and the task's standard error names it. I first planned to fail there. But version 1 may contain a file that version 2 drops and then creates itself, and the revert must start.

### Java inside the sandbox

- The task's user may be unable to read the installation, and an upgrade replaces it under a running supervisor. The supervisor therefore opens four jars (3 MB) at its start, and copies them to `run/unpacker` for the first task that needs them.
- The JDK is too large to copy. The sandbox mounts the agent's, because the supervisor's may be deleted ([W9](bug-W9-java-upgrade.md)).
  On real processes, a task unpacked after the supervisor's JDK and its installation, which only root could read, had been deleted.
- Decompression stays with the machine's programs. Commons Compress lacks lzip and lzop, and needs a native library for zstd. `tar` and `unzip` are no longer needed.
- Java decodes file names, and a tar archive may have names that are not UTF-8. `Path.of(URI)` keeps any bytes. Such a name in a PAX header is refused, because the library has already replaced its bytes.
- The library takes a truncated header for the end of the archive, and verifies neither tar's header checksum nor zip's CRC. The readers add these checks.
- Locks of shared volumes belong to `flock` processes, since Java's `fcntl` locks would not exclude a worker of 0.3.0. None is held while another is awaited, which fixes [N387](bug-N387-shared-volume-lock-order.md).

### No JVM where nothing is to be unpacked

If all members lie in volumes, the unpacker leaves a list of their paths with a hash of its arguments. What remains of the script compares that hash and runs `ls` on the list.
A check in the supervisor would also save the sandbox, but root would then parse a task's file and follow its links, so I did not build it.

### Volumes of earlier releases

`LegacyRecords` alone knows them, and turns them into entries of the manifest.

| Volume | Hashes come from |
|---|---|
| 0.3.0, with the same artifact | The archive, so they are exact |
| 0.3.0, with another artifact | The files that 0.3.0's rule of times calls unchanged. If only the mtime says so, the file is first linked into `.tiller-artifacts/unverified` |
| 0.2.0, which has no records | Its downloads in the cache. Without them, one file with the member's content and mtime shows that the artifact is not an added one |

Four volumes that release 0.3.0 had unpacked on real processes were updated correctly: after a restart, directly, after a `chown`, and after the artifact's removal. So were three of four that release 0.2.0 had unpacked. The fourth is N860.

**Open (N860).** If a volume last ran under 0.2.0, its download has left the cache, and no file still equals the current artifact's, nothing distinguishes it from N723, and the start fails.
That happens if tasks have changed every file, or if the first start is also an update, for which 0.3.0 silently ran the old files.
Accepting every conflict in a volume without records would leave N723 open for each first artifact. The missing `.user-NAME` beside a volume of 0.2.0 would tell, but neither a host volume nor a worker that is not root has that file. I built neither.
`LegacyRecordsTest.volumeOfRelease020WhoseFilesHaveAllChangedStarts` is expected to fail.

## Start times

Milliseconds from the job's submission to its command's start, on real processes with cached downloads. Releases alternated, three runs each. The archives are `.tgz` files with members of 1 KB.
The machine had 32 cores and a load of 80, and other processes made each sync of the file system slow, so only large differences mean anything.

| Start | 0.3.0 | Now |
|---|---|---|
| No artifact | 182, 62, 64 | 70, 104, 59 |
| 10 files, no volume | 501, 139, 211 | 352, 368, 407 |
| 10 files, new volume | 1,368, 3,395, 1,746 | 1,117, 752, 6,358 |
| 10 files, unchanged volume | 550, 195, 246 | 135, 144, 214 |
| 10 files, update | 1,436, 444, 515 | 606, 466, 764 |
| 20,000 files, no volume | 1,988, 1,338, 1,873 | 2,618, 2,540, 3,383 |
| 20,000 files, new volume | 4,087, 2,892, 2,515 | 4,831, 4,592, 5,194 |
| 20,000 files, unchanged volume | 1,487, 1,145, 1,199 | 212, 232, 284 |
| 20,000 files, update | 10,028, 7,590, 12,804 | 12,276, 9,594, 13,736 |

An unpacking is slower, by about 0.2 s for the JVM and by 1 to 2 s for 20,000 files. A restart with a large unchanged artifact in a volume is five times faster.

| JVM option, on the unpacker alone | Small archive, mean of 10 | One file of 500 MB, one run |
|---|---|---|
| None (chosen) | 261 ms | 1.5 s |
| C1 only | 235 ms | 6.2 s, since SHA-256 has no intrinsic there |
| A CDS archive of its classes, including the run that creates it | 233 ms | Not run |

I had expected CDS to halve the start, but 977 of about 1,150 classes already come from the JDK's archive.

## Costs

- A start that unpacks anything pays for a JVM.
- During an update, the volume needs space for both versions.
- The heap is limited to 1 GiB, which bounds the number of members. 20,000 were tried.
- If the records in a host volume belong to another user than the job's, the first start after the upgrade fails, even for an unchanged artifact (by reading).
- A zip member's mode is now limited to 0755, like a tar member's.

## What an independent tester found

The tester (a model) compared the volume with what GNU tar or `unzip` gives, through an update and a revert, on real processes that ran from the `bin/dist` archive. The archives came from GNU tar (seven formats),
bsdtar, BusyBox, Python, `git archive` and Info-ZIP. A worker that is not root got four of them. Containers and a volume without space for an update worked.

| Bug | Cause | Fix |
|---|---|---|
| N900: a start failed in `mount` | See [T7](bug-T7-empty-output-after-unpacking.md) | |
| N901: `git archive`'s link `lïnk` became `lÃ¯nk` | Every name of an entry with a PAX header counted as decoded, but that header had only the long target | `TarReader` records the header, and looks for the name in it |
| N902: a member with mode 000 failed the start | Java opens a file for reading to set its time | The mode is set last. Such a file cannot be hashed, so an update treats it as changed |
| N903: `tar --listed-incremental` counted as corrupted | The library does not skip the content of a directory | The reader makes it skip that |
| N904: a link to `dir/` differed from its own member | `Path` drops the slash, which release 0.3.0 had written | The hash ignores it. New links still lack the slash, since only an `ln` process for each could keep it |
| N905: the first start after the upgrade needed space for a second copy (by reading) | An unchanged artifact of 0.3.0 was staged only to be hashed | It is hashed without a copy |

Times after the year 2262 are clamped to it, which I left.

## Tests that changed

Each of these asserted a mechanism of the script, or the behaviour that N723 calls wrong.

| Tests of `TaskFeaturesTest` | Now assert |
|---|---|
| `updateKeepsTheTasksFileInADirectoryThatItHasRenamed` | The task's file, which the new version lacks, stays in place as documented, not in the backup |
| Both `artifactThatIsAdded…KeepsTheTasksData`; the added artifact of `changedArtifactLosesNoDataOfTheTask`; `copiedVolumeWithoutARecordKeepsItsFiles`, renamed `addedArtifactFailsTheStartForADifferentFile` | The start fails, and the file is intact |
| `updateFailsIfTheTaskHasMovedAnUnchangedFileToAnotherVolume`, renamed | The file is updated (N621) |
| Both `interrupted…LeavesNoTruncatedFile` | The partial file never has its name. `VolumeUpdateTest` interrupts the renames |
| `taskWithoutArtifactsWaitsForAnUnpackingIntoASecondVolume` | The same, with a FIFO as the download in place of a blocked `cmp` |

`TaskArtifactsTest` injected shell functions into the script. `VolumeLocksTest` replaces it.

`RandomHistoriesTest` mixes additions, updates, reverts, interrupted renames and a task's writes. 150 seeds of 12 steps passed; the suite runs five.
