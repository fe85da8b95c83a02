# N721: a port with `to` listened on every address of the worker

**Found by** a tester of release 0.3.0 (a model). A database on a worker with a private `--address` also answered on its public one.

**Cause.** pasta got `PORT:TO` without an address. A task without `to` can bind `TILLER_WORKER_ADDRESS` itself; one with `to` had no choice.

**Fix.** pasta binds one address, which `MappedPortAddress` derives from `--address` at each start. The task's health checks derive it in the same
way, so they need no stored copy, and fail if the machine's address has changed. After a change of `--address`, the search for
[tasks on the former address](bug-W26-changed-address.md) covers the derived one too.

| `--address` | Chosen | Rejected |
|---|---|---|
| Of an interface, or loopback | That address | |
| A name | Its first IPv4 address that an interface has | Resolving once in the agent: a name server's outage during a restart of the agent would replace healthy tasks |
| Not of this machine, as behind NAT | The source address of the route to it | The wildcard, which is the bug. A second option, which few would need |
| A name that the worker resolves only to loopback, as Debian does with its own | The start fails, and names the remedy | Binding 127.0.1.1: checks pass while no other machine connects. Guessing an interface: it can be the public one |
| IPv6 | The worker does not offer `port_mapping` | IPv6 in the task's network, which needs a second relay. The listed address never worked, since pasta runs with `--ipv4-only` |

**Limits.** An address whose interface is down looks like NAT, so a task that starts meanwhile binds the source of the remaining route. NAT that
delivers to another interface than that of the route is not served.

**Test.** `MappedPortAddressTest` runs a real agent, supervisor and pasta. Without the fix it failed with "port=24900 also listens on /127.0.0.9",
and behind NAT the check never passed. Its first version also failed *with* the fix, and I suspected the binding. The same script without an
address failed alike: those were [N850 and N851](bug-N850-pasta-of-debian-12.md).

**Cost.** A lookup of the interfaces for each check. Clients on the worker must use its address, no longer 127.0.0.1.
