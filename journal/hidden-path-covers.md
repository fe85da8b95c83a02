# Hiding a replaced path again

## Problem

The kernel detaches the mounts on a file that is replaced, so the supervisor covers it again. It derived the paths from the job, which was wrong for
[a link](bug-N1781-hidden-path-below-linked-sub-path.md), [a renamed directory and a further namespace](bug-N1784-hidden-path-after-moved-mounts.md).
It also bound the `/dev/null` of the task's namespace, which a container with a volume at `/dev` controls.

## Why the poll stays

I looked for a design without the window of [L19](bug-L19-replaced-hidden-file.md). None was built.

| Option | Judgement |
|---|---|
| An overlay, or a directory of binds, in place of the parent | The first was tried for L19. Both freeze the siblings, such as `resolv.conf` |
| Landlock | It can only allow, and by inode. A rule for the parent includes the file, and rules for the siblings end when those are replaced |
| fanotify's permission events on the parent | Only for root. A paused supervisor would block every `open` in that directory of the machine, such as `/etc` |
| inotify in place of the poll | A shorter window, but still one, and no events from a network file system |

The new content also has a temporary name first, which nothing tells from a sibling that tasks must see. So no design hides a rotated file from a task that waits for it, and the monitor
serves only against a later or accidental read. For the same reason it does not try to stop a task from unmounting a cover in a user namespace of its own.

## Design

For each distinct mount namespace and root directory among a command's processes, the mount table says which mounts contain the hidden path: those of the same device whose root is its ancestor.
Each candidate is opened and compared with the file. A thread then enters the namespace, and mounts on that descriptor a copy of the machine's `/dev/null` or an empty tmpfs.
A version counts as covered only once a pass finds nothing.

## Cost

A read of the process tree and two mount tables for each command and existing hidden path, after its start and after each replacement. No `mount` process is started any more.
`open_tree` and `move_mount` need Linux 5.2. The time to cover 100 tasks was not measured again.
