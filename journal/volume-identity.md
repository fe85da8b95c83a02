# The identity of a volume

## Problem

In 0.2.0 a volume was a worker's name and an id in a slot's record, and the supervisor created the directory whenever it
was absent. Nothing flowed back from the disk. Three ordinary operations therefore gave a wrong result without a message:

| Steps | Result in 0.2.0 |
|---|---|
| Remove a worker, and reinstall it under its name | The task was healthy on an empty volume |
| Restore a backup that is older than the job, and submit the job again | An empty volume; no command showed the old one |
| Delete a namespace and create it again | A job of the same name got the old team's data |

Reading the code for relatives found two more. A system job's slot index is its worker's id, so a worker that rejoined with
another id got an empty volume although its disk was intact. And a slot that was kept for its volume kept its history too, so
it counted as pending for a system job, and as a crash loop for a service that had been scaled down.

The options below were compared by reasoning and by tests, not by measurement: none is on the path of a job without volumes.

## Who checks the directory

| Option | Verdict |
|---|---|
| The supervisor, which already creates the directories | A supervisor with tasks outlasts an upgrade, possibly for months, and those workers hold the oldest data |
| The agent, on a thread of its own, before it passes the launch on | Chosen. It works with a supervisor of 0.2.0 |

Deletion stays with the supervisor, which alone may delete a container's files. The agent first renames the directory to
`deleted.-N`. An `rm -rf` that is interrupted would otherwise leave half a database, which the next scan would offer for adoption.
The negative number lets the old request, "delete `*.ID`", serve unchanged.

The manifest also lists the named volumes that the directory has had. Without that, `rm -rf volumes/db.5/*` leaves the hidden
manifest, and the task starts empty. An empty directory without a manifest counts as absent, since that is what an unmounted disk looks like.

The record's flag is `creation_pending` and not `created`, so that every volume of 0.2.0 counts as created without a migration. The price: one
whose first task never reached its worker is reported as missing, and needs a `volume delete`, which loses nothing.

## How reports travel

| Option | Verdict |
|---|---|
| Every held volume in the worker's record | The record is rewritten at each change of status, and would grow with the volumes |
| Events (created, vanished), with acknowledgements | Needs a retry for a lost batch, a new leader, the change of feature level and a restore |
| The worker sends its inventory to its gateway, which compares it with the state at each renewal and forwards the differences | Chosen. It has no retry, and costs the leader and the log nothing while both agree |

The comparison takes a few lookups for each volume at each renewal, on the gateway's thread. The same pass sends back the manifests that
directories of 0.2.0 lack, since only the state knows their slots. The first differences travel in the batch that registers
the worker, so a job that waits for workers cannot get a new volume there first.

## Forgotten or deleted?

An unknown directory may return to its slot only if the cluster forgot it. A user's deletion must stay one.

| Option | Verdict |
|---|---|
| Return every unknown volume whose slot has none | Deleted data returns when a worker that missed the deletion rejoins |
| Keep the ids of all deleted volumes | Unbounded |
| Trust each worker's first report in an epoch | A worker that is removed and added again looks like one that the backup lacks |
| Record the task ids that a new epoch skips | Chosen. A volume's id is a task id, so these are exactly the ids that the lost entries can have used |

The ranges alone have a hole: a volume that returns, is deleted, and whose worker is then removed would
still be in its range. A deletion therefore cuts its id out. There are at most 256 ranges; losing one only makes its volumes unclaimed.

The cluster cannot know of a deletion that was itself in the lost entries, if the worker missed it too. One case is decidable: two
forgotten volumes of one slot prove that the older was deleted, so the newer takes the slot if no task has run since.

The ranges are written below feature level 3 too, because a restored backup of 0.2.0 starts there. Their field number is above all that 0.2.0 knows
in `ClusterInfo`, so its servers write the same bytes and compute the same digest.

## Removed workers

A worker of 0.2.0 checks nothing, so for it the removal is the only signal. `worker remove` marks the worker's volumes as missing,
and a report or `volume adopt` clears that. The state has no index from workers to idle slots. The server that takes the request
searches for them, as it must for the response, and the leader only checks its list.

## Deleted namespaces

Refusing the deletion while volumes exist, as for secrets, is simpler, but breaks scripts that worked. The deletion makes them
unclaimed instead. A creation does the same, for the slots that 0.2.0 left behind. Below feature level 3 nothing can be listed, so there both are refused.

## Ids from another cluster

Every cluster's ids begin at 1, so a directory that is copied from another can repeat the id of a volume on its worker. A deletion names
only the id, also to a worker of 0.2.0, and so removed both. The worker cannot tell which was meant. Servers therefore refuse to delete or adopt either until the copy is renamed.

## The upgrade from 0.2.0

`bin/check-upgrade` runs a wave without volumes or secrets, so those had one separate run from `3d02ebf` to `513b333a`, with three servers and one real worker.
Version 0.2.0 stored a secret and four volumes: two of a service, one of a system job and one of a purged job. Each task appended its id to its volume, and wrote
the secret from a variable and from a template.

The servers were upgraded one at a time. The service then restarted on the old worker, and after the worker's upgrade and drain all three jobs ran again. Every task
got its slot's volume with the earlier ids, and the secret both ways. No process logged an error. The run had no containers or faults, and no test repeats it.
