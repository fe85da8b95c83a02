# Running a command in a task

## Problem

`tiller task exec` needs a byte stream in each direction between a client and a process on a worker. Workers accept no
connections, the client may reach any server, and the client retries and hedges every request.

## Options

| Option | Against |
|---|---|
| One request with the whole output | No input, no progress, and a limit on time and size |
| A WebSocket through one or two servers | A stream with its own flow control on the worker's connection, beside the renewals. It ends when either server restarts. |
| **A session in the supervisor, polled with offsets** | No terminal, and one round trip for each 64 KiB |

Only the last was built. It uses the relay of task logs as it is, so servers hold no state, and a session survives the restart of a server or of the agent.

- Every request names offsets, so a repeat has no further effect. The session's id is derived from the idempotency key, so a repeated start runs the command once.
- The command enters the task as its health check does: the same namespaces, user, variables and cgroup. It therefore ends with the task's lease.
- A worker of the previous release ignores the new field and answers with the task's log. The reply then lacks `exec`, which the server reports as unsupported.
- A command whose client has not polled for a minute is killed.
