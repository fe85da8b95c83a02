# What namespaces share on a worker

## The loopback of a task with `to`

pasta forwards traffic from a loopback address through a socket on the loopback of its namespace. PostgreSQL trusts that address, so any task
on the worker was its superuser. Debian's pasta (2023-03) has no option against it, and newer ones differ in the addresses that they use.

| Option | Result |
|---|---|
| Listen only on the worker's address | pasta decides by the source address, which the client chooses. And `tiller dev` has no other address. |
| A NAT rule in the task's namespace | Nothing tells pasta's sockets from a sidecar's: on a worker that is not root, both have one user id. |
| A second namespace, and only routes | Needs no `nft`. But the destination stays 127.0.0.1, so a program that listens only there is still reachable, and pasta binds its UDP sockets to that address. |
| **A second namespace, with NAT** | Chosen. pasta has no socket in the task's namespace, whatever its version. Only this one was built. |

The tap device moves to the task's namespace, so remote traffic takes the same path as before, with its source address. Creating the network
took 120 to 200 ms in four runs on a busy machine, as root and in a user namespace. The price is a dependency on `ip` and `nft`.

A UDP reply to a client on the worker's loopback was lost, which looked like a fault of the NAT. It is lost without it too, with this pasta.

## Downloads

The cache's key has the namespace and its creation id. Sharing the bytes after each namespace has proved its access would save disk
space, but the proof is the download itself.

## Host volumes

A constraint in the stored spec would change the revision of existing jobs, and jobs from 0.2.0 would lack it. So the namespace is added
when workers are matched (`JobSpecs.getEffectivePlacement`). It is a field of its own, not a new operator: a planner of 0.2.0 ignores an unknown field,
but matches no worker for an unknown operator. A worker of 0.2.0 offers its volumes to all, since it has no option that could name a namespace.

## Artifacts in volumes

`tar --skip-old-files` protected a job's `files`, and also kept the previous version in a volume. Overwriting at each start would reset
seed data that the task has changed, and leave files that the new version lacks. So the volume has a record for each artifact, and only a
changed artifact deletes anything. The record lives in the volume, so it moves and ends with it, and the task's user writes it inside the sandbox.

A volume of 0.2.0 has no record. There, a file is replaced only if its modification time precedes its creation, as `tar` and `unzip` leave it.
A plain file is replaced if it has mode 755 and was last written while `install` ran: within 10 ms of its creation, and 10 ms more for each MB.

The first version lost data in two ways. After `cp -a`, the documented way to move a volume, every file precedes its creation, so a seed archive
replaced the database. The volume's own directory shows that it is a copy. And any obsolete record let every new artifact overwrite, so
adding a seed while the program changed also replaced the database. Now only a predecessor with the same target, or the same file, allows that.
Timestamps remain a heuristic, so a replaced file that may hold changes is linked into `.tiller-artifacts/replaced` first. Only the latest of each name is kept, which bounds it.
The heuristic still lost data, and a comparison of content has [replaced it](bug-N6-artifact-resets-data.md).
Version 0.4.0 replaces all of these records with [the manifest of content hashes](artifact-manifest.md).
