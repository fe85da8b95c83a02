# Task identity

**A JWT is one more input of a task,** like a rendered template. That path already has a subscription for each task, atomic replacement of files, signals and a share of the server's time.
So the server of the task's worker signs on its input thread, nothing enters the log, and a job without an identity runs no new code.

**"Never for a task whose lease has ended"** cannot rest on the replicated state alone: a server that is cut off keeps a state in which the task is alive. It therefore signs only
while it has a quorum and has itself seen a renewal within the lease's length. The price is that JWTs are not renewed without a leader, although tasks may go on running.

**Rotation needs no second command.** A key has the time from which it signs, and stays published for the longest `ttl` after its successor's. Verifiers cache key sets, which is why a new key waits 10 minutes by default.

**ES256 by default,** because its signatures are far cheaper than RSA's; RS256 is there for verifiers that lack it.

A restore drops the signing key. Otherwise two clusters would sign under one issuer, with the same task ids.

## Cost

`tiller-bench run mixed-wave --jobs identity --scale 0.1 --duration 15` gives every job an identity. In one run each on a busy machine, at 688 new tasks a second, the five input threads together
took 3,980 µs a change against 370 µs with `--jobs mixed`: about 1 ms for each task, in servers that had just started. The JDK's ES256 signature alone takes 160 µs once it is compiled.
Each server signs on one thread, and charges a signature to its namespace's share of that thread. So in the worst case five servers start about 5,000 such tasks a second, which is less than the full wave's 6,900.
