# R3: two servers shared one high-water mark

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** Two servers ran as containers on one host do: the same data path, and the host's `/dev/shm`. After process
crashes with intact disks, 0 of 20 acknowledged jobs were listed.

**Cause.** The mark's name depended only on the path, and its content named no server. A server took its peer's older mark for its
own, and deleted every later entry as never acknowledged.

**Fix.** The file ends with the server's incarnation. A server neither reads, replaces nor deletes another's mark, and takes a
name with a random suffix if the plain one is in use. It creates the name with `link`, because a rename would replace a peer's
file.

A mark of 0.1.0 or 0.2.0 names no owner. Ignoring it would leave the servers unverified in the upgrade from 0.1.0, where the new
majority has nobody to ask. So it still counts, but deletes no entry, and is replaced at the first start.

**Test.** `SharedMarkTest`.

**Cost.** The mark of a replaced directory stays in `/dev/shm`, as one page, until the next reboot.
