# Task identity

**A JWT is one more input of a task,** like a rendered template. That path already has a subscription for each task, atomic replacement of files, signals and a share of the server's time.
So the server of the task's worker signs it, nothing enters the log, and a job without an identity runs no new code.

**"Never for a task whose lease has ended"** cannot rest on the replicated state alone: a server that is cut off keeps a state in which the task is alive. It therefore signs only
while it has a quorum and has itself seen a renewal within the lease's length. The price is that JWTs are not renewed without a leader, although tasks may go on running.

**Rotation needs no second command.** A key has the time from which it signs, and stays published for the longest `ttl` after its successor's. Verifiers cache key sets, which is why a new key waits 10 minutes by default.

**ES256 by default,** because its signatures are far cheaper than RSA's; RS256 is there for verifiers that lack it.

A restore drops the signing key. Otherwise two clusters would sign under one issuer, with the same task ids.

## Cost

`tiller-bench run mixed-wave --jobs identity` gives every job an identity. The first version signed on the input thread. At full size it did not finish in three tries, which is [N1520](bug-N1520-identity-wave.md).

CPU time of one server with 50,000 such tasks on 1,557 workers, which is its part of the full fleet. A loop drove `InputSubscriptions` alone, with the server's JVM flags; one run each, on a busy machine.

| | First version, all on the input thread | Now: input thread | Now: signing threads |
|---|---|---|---|
| A task's first JWT, including the warm-up | 245 µs | 33 µs | 202 µs |
| A renewal | 217 µs | 26 µs | 182 µs |
| A task whose worker changes its primary | 203 µs | 13 µs | 0 |
| A second in which nothing is due | 196 ms | 9 ms | 0 |
| The timer's step then: median, longest | 17 ms, 167 ms | 0.004 ms, 15 ms | |

So the full wave's 6,900 starts a second take 1.4 cores for signatures and 0.2 on the input threads, over five servers. Renewing 250,000 JWTs of an hour takes 0.03 cores in all.
If they are due at once, as after a change of the key, each server signs for 9 s of CPU time, beside new tasks, which keep half of the signing threads. Queueing them takes the input thread 49 ms, once.

Servers that have just started pay more. At `--scale 0.05` and a load average of 200, a task took about 500 µs of the signing threads and 430 µs of the input threads; the first version took about 1 ms at `--scale 0.1`.

**Not taken: another provider.** Warm, the JDK signs in 150 to 190 µs and Bouncy Castle in 100 to 200 µs, with four times the allocation.
