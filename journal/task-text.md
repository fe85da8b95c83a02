# Text from a task

## Problem

With `command: ["redis-server --requirepass ${PW}"]`, the message "not found" quoted the expanded command. It went to the task's standard
error, and from there to the report, events, the log and snapshots. The output of a health check took the same way. One view redacted a
task's detail for read tokens; two others repeated it. `SensitiveValuesTest` shows all of that on 0.2.0.

## Masking on the worker

| Option | Result |
|---|---|
| Mask in the agent | Would also cover an old supervisor. But the text is already truncated there, and the standard error already written. |
| Replace whole values | Misses a value that the limit of 200 or 400 bytes cuts, one line of a key, and runc's quoted form. |
| Mask all of a task's output | A streaming search in the supervisor for every byte of every task, and a deploy token may print its own secret on purpose. Not built. |
| **Mask any 8 bytes that occur in a value** | Chosen. A cut needs only 7 bytes of context, and the cost is one pass over the values for each failure. |

A value under 8 bytes is matched whole. The price is that an ordinary word that a secret contains, such as `postgres`, is masked too.

runc and the program write to the same pipe, so only time tells their output apart. `StderrGate` buffers it until the program has
started, and masks it if that never happens. The values of the variables in the program's name are masked there as well, since a read
token sees logs but no variables. The detail now comes from that buffer. Before, it was the end of the shared log, which could hold
an init command's output.

The worker did not know the secrets inside a rendered file. Ranges in `InlineFile` would have cost no bytes, but an agent compares
those messages to detect a change, unknown fields included: the upgrade of its gateway would have restarted every job with a template.
So `TaskInputs` carries the values, which an old agent ignores.

## Redaction on the servers

Redaction by stop reason was wrong twice. A task that the controller has ordered to stop keeps the controller's reason and the worker's
detail, and the activity "downloading artifact" quotes a part of the URL. `TaskText` instead lists the messages that are public, so a new
message is hidden until someone adds it.

The records keep their `string` fields. `bytes` would be as easy to print, and a nested message would change the digest. `ArchitectureTest`
allows only `TaskText` to read them, and no view to name `Visibility.FULL`.

## Rendered files

Deleting the whole directory of an ended task would remove the results that users read there. The supervisor lists the rendered files on
disk before it writes them, so that its successor can delete them after a SIGKILL.

## Not covered

Workers and supervisors of 0.2.0 mask nothing, and leave no list of rendered files. Such a supervisor outlasts an upgrade while it has tasks, so a new agent
masks its reports (`ReportMask`). That keeps secrets off the servers, except for up to 7 bytes at a cut, but not out of the task's standard error. A value that a program encodes is not recognized.
