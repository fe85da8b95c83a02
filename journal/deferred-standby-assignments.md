# Standbys defer assignments that would carry no launch

## Problem

A change of `mixed-wave` costs about 33 messages to and from workers, counted from the protocol: 5 changed workers with three connections each, their reports and the answers, and the renewals.
Each is a TLS record and a system call, and the profile of the workers' event loops is flat beside that: 32% in the kernel, 12% in TLS, 13% in building assignments. So only fewer messages help.

Every job of that wave has a launch above 1 KiB, which a standby [withholds](redundant-paths.md#grants-behind-launches). Its assignment starts no task. It only starts the worker's timeout of 50 ms,
after which the worker requests the launch. Without a fault, two of three assignments for a start were useless.

## Options

| Option | Verdict |
|---|---|
| Defer every assignment of a standby | That is the design with [notices](redundant-paths.md#options-for-delivery), which was slower under faults |
| Defer under load only | The faults that matter happen under load |
| After the delay, send the launch itself | An overloaded cluster confirms every start late, and would send three times the bytes |
| **Defer only an assignment whose launches would be withheld, and count the delay toward the worker's timeout** | No start waits longer than before |

A standby waits 40 to 50 ms. If its state then shows a report of each new task, and the end of each stopped one, it sends nothing. Otherwise it sends what it used to, with the delay.
Any small launch still goes out on every connection at once. So did a stop alone, and the delay was fixed, [until both were counted](cost-of-workers.md).

## Cost

- Behind a faulty primary, the predecessor of a replaced task gets its stop up to 50 ms later. A task that needs 1 s to stop is replaced after 1.05 s.
- An agent of 0.3.0 ignores the delay, and waits 100 ms in all behind a faulty primary.
- A standby keeps the worker's state of its last assignment as the base of the next delta, and that is now older. The bound is one outdated copy of each slot.
