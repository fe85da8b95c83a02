# What a task uses

A task was throttled in 55 of 55 periods, and only its cgroup's files showed that. Operators need CPU, throttling and memory for one task, for a job, and in Prometheus.
None of it may go through the log, and a fleet that nobody watches must cost the servers nothing.

## How the numbers reach a user

These were reasoned; only the last was built.

| Option | Verdict |
|---|---|
| Workers send samples with their renewals | 250,000 tasks every 5 s is 50,000 samples a second, watched or not. Each server sees only its own workers |
| Each worker listens for Prometheus | Workers accept no connections today. They would need a port, a certificate that Prometheus trusts, and the tokens and their namespaces |
| **A server asks the worker on demand, through the relay of log requests** | It already finds a worker on any server, bounds requests by namespace, and times out. Authorization stays on the servers |

The price is that scrapes pass through a server: 8,000 workers at one minute are 133 requests a second. That was not measured at scale.
A worker sends only ids and numbers, and the server takes names from its state, so a worker cannot label a series with another job.

Discovery's targets are the address in the request's `Host` header. The servers' own addresses would spread the load, but need not be reachable from Prometheus or match a proxy's certificate.
A load balancer in that address spreads it too.

A list asks at most 128 workers for a page, all at once. A page by a count of tasks could need 1,000 workers, more than one token's share of the relay.
A silent worker delays its page by the relay's 5 s, and its tasks get an `error`. With the agent stopped by SIGSTOP, `task top` took 5.7 s and said why.

## Sampling

The supervisor samples, because it outlives the agent and deletes the cgroup: the last sample of a batch task is the one that users want. It keeps five minutes for each live task, and for the last 100 ended ones.
With 101 tasks on cgroup version 1, on a loaded machine, a sample took 215, 247 and 180 µs of CPU (three windows of 15 s). That is 0.13% of a core for 30 tasks.
The metrics of those tasks were 111 kB, and took 265, 82 and 94 ms on a server that had just started.

- A request takes a new sample if the last is a second old. The current rate spans at least 2 s, since a shorter one depends on where it cuts the 100 ms periods.
- Memory omits the inactive file cache, as Kubernetes' working set does. The peak is the kernel's, which includes that cache: a peak of samples would miss the spike that killed a task.
- On the test machine `cpu` and `cpuacct` are separate hierarchies, so the task's cgroup had no CPU time at all. Such machines now get one more cgroup for each task.
- Without cgroups, as for `tiller dev` of an ordinary user, the supervisor sums the task's processes. It misses a process that ends between two samples without a reaping parent in the task.
