# N1647: an archive covered a volume whose path was a link

**Found by** an independent tester (a model), on real processes.

**How it showed.** The image had `/data -> /opt/app/data`, and the job a volume at `/data` and an archive at `/opt/app`. The task's writes went to the archive's directory, and were deleted with the task.

**Cause.** Mounts were ordered by the depth of their paths as written, and runc resolved the links afterwards.

**Fix.** `ContainerLayout` resolves each path through the image and the mounts before it, including the links in archives and volumes. A mount follows every other one through which its path leads.
Sorting by the resolved depth would not do: an archive can cover the image's link itself. At the end each volume's path is resolved again, and the start fails unless it leads to that volume.

**Limit.** A sidecar, or another task of a host volume, can still change a link between the check and runc's mount. That affects only the container's own view.

**Test.** The three tests `MountOrderTest.volume...` failed without the fix. The tester's script passes.

**Cost.** A few `lstat` calls for each mount. Two volumes whose paths lead to one directory now fail the start.
