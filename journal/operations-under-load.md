# Operating a cluster under load

The tests of membership changes and certificate renewal use small loads, or call the renewal directly. These runs follow
[operations](../docs/operations.md) with the archive, real processes and the shipped commands.

## Server lifecycle

`tiller-bench replay --cluster` sent the `soak` trace without its faults, at scale 0.1 (800 workers, 25,000 tasks, 210 changes/s), and checked
the history. Meanwhile a script did this:

1. Upgraded the five servers in turn from the archive of `65e6fae`, with SIGTERM.
2. Added a sixth server, and transferred leadership three times.
3. Removed the sixth while it was the leader.
4. Killed the next leader, deleted its directory, and replaced it with `cluster init-server`.
5. Removed a follower, added a new server under its id and address, and took a backup.

| Run | Changes | Violations, failed requests | Start ms: p50, p99, max | The steps ended |
|---|---|---|---|---|
| Seed 7, on 8 cores that other work overloaded (load average 100) | 41,771 | 0, 0 | 448, 9,087, 20,070 | After 217 s; the load had ended at 200 s, before step 5 |
| Seed 8, on the same 8 cores with less other work | 46,448 | 0, 0 | 10, 136, 855 | After 75 s of 220 s |

No healthy task stopped in either run. The servers had no ahead-of-time cache, and the latencies say little about the reference cluster.

## Certificate renewal

Three servers with HTTPS got certificates that lasted 64 minutes, and ran unchanged until their hourly check. From 100 s before that check until 2.5 minutes
after the old expiry, a client made 3,788 writes, each over a new TLS connection. None failed, the slowest took 147 ms, and every server presented its
new certificate within a second of renewing. Two tasks with a lease of 5 s ran throughout.

That run did not test the worker: it had been restarted with a join token, which renews at once. A second run gave a worker a certificate for 60 s, and
a build whose only change was a check every 20 s. It renewed while running, and kept its tasks when two of the three servers restarted in turn after the old expiry.

## A new installation

A clone by `file://` URL, `bin/dist`, and seven hosts made of network and mount namespaces, with host names and HTTPS: five servers
run by an ordinary user, a worker and an administrator. The steps of the operations page and of the examples worked as written, including the upgrade of one server,
`cluster recover` after the loss of three servers, and adding a server after that. The machine has no systemd, so the units were not run.

It led to two fixes. A `HEAD` request over HTTP/2 got a body, which curl reports as a protocol error. And the CLI's cache was never created if its
first training was killed, as a closing `sudo` session can do; a later command now repeats it.

82 variants of three job files, as editors and other systems save them, gave 43 expected results and 39 refusals that name the cause, such as a job name with accents.
None was misread.

## A fresh clone on two cores

Commit `f2f00f7`, an empty Maven repository with a nearby mirror, Java 17 as the default, and two cores that were not exclusive:

| Command | Time | Result |
|---|---|---|
| `bin/tiller-bench run wave --scale auto` | 195 s, with the downloads and the build | 80 workers and 20 changes/s, no violation; start p50 64 ms, p99 388 ms, max 569 ms |
| `bin/test` | 925 s | 771 tests, no failure; 2 were skipped because they need delegated cgroups |

A plain `mvn verify` on Java 17 stops at once with "Tiller requires JDK 25: run bin/test, which locates one, or set JAVA_HOME."
