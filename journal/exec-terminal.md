# A terminal for task exec

`task exec` had only pipes, so shells had no prompt or job control, and Ctrl-C killed the session.

## Whose terminal

| Option | Verdict |
|---|---|
| Open `/dev/ptmx` below the program's `/proc/PID/root` | A program that calls `chroot` controls that path, and the supervisor would open whatever its link names |
| `runc exec --detach --console-socket` | Needs descriptors passed over a socket, and loses the exit code |
| Run `script` in the task | Images lack it |
| **Open `/dev/ptmx` below the root of `task-init.sh`** | No task controls that. For a process it is the task's own `/dev/pts`. For a container it is runc's, which relays it to a terminal of the container and follows SIGWINCH |

Only the last was built. `runc exec --tty` sets the size after the program has started, so the process is described in a file, whose `consoleSize` applies before.
runc's terminal is made raw before runc starts. Otherwise an early Ctrl-C would signal runc, and early input would be echoed twice.
runc turns off the inner terminal's translation of newlines and relies on the outer one's, so that stays on.

The output ends when the command has exited and the terminal is empty, not when the last process closes it. So a background process cannot hold the session.

## The protocol

Input and output remain the polled, offset-numbered requests, which survive a change of server or a restart of the agent. A resize is one more request.
On a loaded machine and a server that had just started, 20 keys were echoed after 23 to 95 ms, with a median of 33 ms. A WebSocket would save a request for each key, but needs its own way to resume.
An older supervisor would ignore the size and run the command on pipes, so the server first checks the worker's capability.

The CLI polls its terminal's size every 100 ms, since the JDK has no supported handler for SIGWINCH. It restores the terminal before it does anything that can wait.
