# When a command's mounts are made

## Problem

The supervisor made the mounts of all commands at once, so that no command could put a link on a path that root was about to use. But a bind mount refers to an inode,
and the unpacker and the init commands exist to change files. [N1640](bug-N1640-sub-path-before-unpacking.md) lost synced data that way, and
[N1647](bug-N1647-archive-covers-volume.md) needs the links inside an archive before the mounts can be ordered.

## Options

Only the last one was built.

| Option | Judgement |
|---|---|
| Let the unpacker rewrite a mounted file in place | Not atomic, and no help for a deleted directory or an init command |
| Compare the inodes before each start, and fail | Every update of such a file would cost a failed attempt |
| Compare them, and create the sandboxes again | Two paths, of which the rare one has all the risks of the next option |
| **Create each stage when the previous one has exited** | Chosen. The unpacker and each init command are a stage; the sidecars and the main command share the last |

The old rule was stronger than needed. What matters is that nothing changes a path *between* its check and its mount, and no process of the task exists between two stages.
Other tasks cannot reach its directory. So the checks must only expect links: `Directories.createMountPoint` and the source of an archive's mount follow none.
`MountOrderTest.initCommandCannotRedirectTheSourceOfAnArchive` tests the second.

## Consequences

- A missing `sub_path` is a directory for the unpacker, which already replaced an empty directory with an artifact's file. The next stage replaces the empty mount point too.
- No sandbox waits through an init command any more, so the monitor of hidden paths lost its code for waiting commands.
- An error in the main command's mounts or variables is reported after the init commands have run.
- An init command that replaces the parent of a relative volume with a link fails the start.
