# The CLI: startup time, waiting, and the launcher

## Startup time

Every command should answer within 1 s. The first version took over 2 s on a busy machine.

`tiller cluster status` against a local one-server cluster; seven rounds, with the variants alternating, on 32
cores at a load average of 50 to 90. An idle machine was not available, so compare the rows with each other only.

| Variant | Wall ms: min, median, max | CPU ms, median |
|---|---|---|
| Default JVM, with the flags of `conf/common.options` | 1898, 2264, 2507 | 3732 |
| + SerialGC and C1 only | 1747, 1913, 2303 | 2206 |
| + no Logback, no perf data file | 1652, 1696, 1819 | 2076 |
| + AOT cache (**chosen**) | 1112, 1228, 1527 | 1755 |
| The chosen row with `-XX:-AOTClassLinking` | 1188, 1318, 1417 | 1591 |
| The chosen row with picocli's SQL and time converters and closures off | 1106, 1332, 1387 | 1712 |
| The chosen row with Netty's JFR events, leak detection and machine id lookup off | 1089, 1325, 1436 | 1706 |
| The chosen row with `-Xms32m` | 1154, 1296, 1432 | 1691 |

The last four are within the noise, and were dropped. A class initialization log of the chosen row shows no single
slow step: picocli about 300 ms, Netty 170 ms, Jackson 150 ms.

- The cache gains less than expected because picocli is compiled for Java 5, and the JVM leaves such classes
  out of a cache with linked classes. 169 picocli classes still load from the jar.
- So only the invoked command is modelled, not all 35. `tiller --version` still models all of them: it took
  1,963 ms of CPU, against 1,472 ms for `job list` up to its first error. That is an estimate of the gain, as the
  two commands differ.
- A cache fits one JDK build and one set of jar timestamps, so the archive cannot ship one. Creating it takes
  over 6 s on this machine, too long for a first command to wait. The first command starts it in the background.
- The training run talks to a socket that never answers. Training against a real server would cover 60 more
  Netty classes, but the first command would then start a cluster unasked.

### Second pass

`tiller cluster status` still took 0.92 s on the idle reference cluster, although its last class was initialized
after 0.63 s. Means of 5 to 10 runs on 8 cores that a cluster shared, unless a row says otherwise:

| Change | Before | After | Why |
|---|---|---|---|
| Initialize Netty, Jackson and TLS on other threads while picocli parses | 1,090 ms | 945 ms | The three were sequential and are independent. It costs 80 ms more CPU. |
| Close the client at exit (median of single runs of 28 commands) | 946 ms | 785 ms | HotSpot waits up to 300 ms at exit for a thread that is in native code, here `epoll_wait`. |
| Hedge after 400 ms in place of 80 ms | | not measured alone | A cold TLS handshake takes 300 ms, so a command hedged into further handshakes on one thread. |
| BoringSSL in place of the JDK's TLS, for 23 MB of `task logs` (2 runs) | 4.1 s | 2.2 s | C1 has no intrinsics for AES-GCM. A short command gained nothing. |

No gain, within 0.84 to 1.0 s for `job status`: `-XX:-AOTClassLinking`, picocli first on the class path, `-Xmn64m` and
transparent huge pages. picocli's 330 ms remain the longest step.

### Third pass

Beside a wave, commands still took 0.7 to 2.0 s, and each cost 1.5 CPU-seconds. A CPU profile of `job status` showed four C1
threads with 1,040 of 2,250 samples, picocli's classes being read and verified from the jar, and Jackson generating method
handles after the response had arrived. Nine alternating runs on 8 cores at a load average of 30 to 60, over HTTP; each row
adds to the one above. The load makes the medians noisy, and the minimum and the CPU time are the better guides.

| Change | Wall ms: min, median | CPU ms | Why |
|---|---|---|---|
| Before | 508, 611 | 1,493 | |
| Train with requests that get answers | 443, 639 | 1,449 | The response path and the views were not in the cache. |
| Rewrite picocli's class files with stack maps, at build time | 323, 502 | 1,351 | The cache now takes its 170 classes. |
| `-XX:-AOTReplayTraining` | 376, 551 | 1,393 | No gain by itself. It is kept because the training now runs many commands; that was not measured. |
| One compiler thread | 320, 523 | 1,045 | Four threads spent much of their time waking each other. |
| No picocli closures and converters, no leak detection | 359, 459 | 1,015 | Within the noise. |
| `-XX:ArchiveRelocationMode=0` | 350, 393 | 882 | Patching the cache's pointers copied its pages. The cache's address is no longer random. |

No gain: a larger young generation with huge pages, G1, higher compile thresholds, and no bytecode verification. `-Xint` took 1,024 ms.
The experiment trained against a real server. The product trains against a stub in the same process that makes its answers from
the API's records, because a first command should not start a cluster.

Over HTTPS, with the launcher (nine alternating runs, load average 30):

| Version | Wall ms: min, median, max | CPU ms |
|---|---|---|
| Before this pass | 616, 836, 1,031 | 2,149 |
| The table above | 555, 616, 827 | 1,388 |
| + records built by reflection, native reflection accessors, and certificate validation preloaded | 403, 517, 613 | 1,237 |

The accessors alone gave 839 to 732 ms in another series; the other two were measured only together. What remains is the JVM's start
with 5,300 cached classes (150 ms) and the initialization of BoringSSL, Netty and Jackson. A resident helper process would remove both,
and was not built: it would hold the token and outlive the command.

## Long lists

With 40,000 jobs and 245,000 tasks, at a load average of about 100, `job list` took 6.4 s (3.7 s of CPU) and
`task list` 16.9 s (7.8 s). A server rendered a page of 10,000 in 0.2 to 0.4 s, so the time went into decoding and
formatting in a cold JVM. Nobody reads such a table, so tables stop at 1,000 rows and say so. JSON is never cut,
because a script would not notice.

Later changes, made together:

- Every task list, even one job's, parsed all 16 MiB of the change log for recently ended tasks. It now skips through the
  encoded entries, and filtered event reads first search the bytes for the job's name or the worker's id. An index that
  apply maintains was rejected, because every wave would pay for it.
- A page is selected from a stream, so no list of 250,000 entries is alive during a collection.
- `--json` copies each page's bytes without decoding them, and requests the next page first.

`task list --json` then took 5.9 s for 45 MB. Each of its 25 pages visited all 250,000 tasks, which takes 170 to 215 ms
and is probably bound by memory latency; enabling C2 in the CLI changed nothing. An index of tasks by id would remove that, at
a cost to every placement. These changes need no index, and were measured only together:

- After its first page, a long list continues in pages of 250,000. The server renders such a page while it sends it, in chunks
  of 256 KiB, and waits for the client. A backup takes the same path, where it used to be copied three times in memory.
- The visit of every task is divided among up to four threads.
- `job status` and `task logs JOB` ask for the newest 200 tasks, where they used to decode all of the job's.
- The search for a worker's id in an encoded entry was a search for its bytes. For an id below 128 that is two bytes, which
  nearly every entry contains, so the whole change log was parsed. It now follows the field numbers.

Beside a full wave, `task list --json` now takes 1.7 s and `task list --all` 5.4 s. The table's time is in the CLI: about 40% decoding
(half of that timestamps), 25% formatting and 13% collection. Three runs each with 270,000 tasks: doubling the receive buffer gained nothing,
formatting rows in parallel gave 4.5 to 3.8 s, and huge pages lost 1 s. None was kept then.

174a2e2 cuts a page into runs of 256 KiB, decodes and formats them in parallel, and joins the frames of a response at its end, where its buffer used to
be copied at every 4 MiB. One run each, on a reference cluster with 310,000 listed tasks and a busy host; the outputs were identical:

| Seconds | `job list --json` | `job list --all` | `task list --json` | `task list --all` |
|---|---|---|---|---|
| Before | 1.17 | 1.62 | 3.52 | 8.36 |
| After | 0.92 | 1.20 | 1.95 | 4.08 |

The server needs 0.6 s for a page of 250,000 tasks (a fifth each to visit and to sort, the rest to render), and the JVM 0.3 s to start. So
less than a second would take tables that several of the server's threads render. That was not built: it would put a burst of load on a server
that starts tasks, for a table of 30 MB.

A review of what reads share with writes found three ways in which a read could delay a job change: a request body over 16 KiB was
parsed on the threads of the lists; a list that finished before its continuation was attached was encoded on the event loop; and so was
the OpenAPI document. Each now has other threads.

## When `job run` returns

A blocked job could wait forever, which hangs a pipeline; failing at the first `blocked` is wrong too, because
preemption and exiting tasks block a job for a moment. The command gives up after 10 s without progress, with its own
exit status, and the job stays saved. Success is judged on the submitted version only: after an automatic revert
the job is healthy and its rollout has `succeeded`, and the command must still fail.

A file with several jobs was planned first, so that an invalid job changes nothing. That doubled the requests:
40,000 jobs took 4 minutes on the overloaded machine. The CLI now runs the server's parser itself.

## The launcher

- `conf/*.options` are `java` argument files and also class path resources, so `bin/tiller`, `tiller dev`, the
  benchmark and the archive cannot drift apart.
- `-XX:MaxRAMPercentage=50` was the first heap limit. On a 128 GiB machine ZGC then warns that the default
  `vm.max_map_count` is too low, so the limit became a fixed 8 GiB, and later 4 (garbage-collector.md).
- A rebuild replaces the jar directory and never writes into it, because a running cluster has those jars open.
- The children of `tiller dev` get a parent-death signal, so SIGKILL of the parent leaves no servers behind.

## Do reads disturb a wave?

With a control run of the same trace (e877f05, all 32 cores), the wave's p99 was 52 ms beside the commands and 27 ms
alone. The timeline follows the rounds of commands: during the UI's requests and the reading commands the median start took
6 to 13 ms, and during the writing commands about 4 ms. So the start of the CLI's JVM is not the cause. The suspects are the scans
of all jobs, tasks and events, which use several threads and allocate on the server that also gateways a fifth of the starts.

That conclusion was wrong. In the next run the median rose to 12 ms in phases with no request at all, and the simulated workers' CPU time rose
with it. Steal time, sampled each second, explained both: the host took 2 to 8 cores for about 20 s at a time, which is about as long as a round
of commands. So we repeated one request at a time, back to back, in 3 s phases of a 5 minute wave (1c4bd55), and split the seconds by steal time:

| Request | Seconds with under 0.4 cores stolen | p50, ms | Median p99, ms | All seconds: p50, ms |
|---|---|---|---|---|
| None | 11 | 3.7 | 14 | 11.4 |
| `/metrics` | 3 | 3.8 | 10 | 12.2 |
| 50 tasks | 4 | 4.1 | 19 | 12.7 |
| 250,000 tasks | 2 | 3.8 | 12 | 12.6 |
| 50 jobs | 8 | 4.1 | 11 | 8.6 |
| All workers | 4 | 3.9 | 11 | 13.4 |
| One worker's events | 4 | 3.8 | 18 | 13.9 |
| `tiller cluster status` | 5 | 3.9 | 20 | 14.5 |

No request moves the median by more than 0.4 ms in the quiet seconds. They are few, so a few ms at p99 would not show. Nothing was changed.

## The commands beside a wave at 55ea792

These times were taken on the reference cluster during a wave, over loopback HTTP. The cluster, its load and the commands shared 30 cores of an AMD EPYC machine.

| Command | Time |
|---|---|
| 33 reads and writes, 112 runs in all | median 0.36 s, max 0.78 s (`job plan`) |
| The web UI's requests, `/metrics` and `/openapi.json`, 88 runs | median 0.03 s, max 0.26 s |
| `worker list --all`, `cluster backup`, `job list --json`, `job list --all` | 0.5 s, 0.7 s, 0.8 s, 0.9 s |
| `task list --json` (55 MB), `task list --all` (30 MB) | 1.8 s, 3.3 s |

Beside these commands, back to back, and an open overview page, the wave's start latency was p50 4.8 ms, p99 28 ms and max 120 ms.
The same trace alone had 4.1, 24 and 85 ms. In a second pair, while the host took several cores, the p99 was 345 ms beside the commands and
537 ms alone, and the slowest command took 0.87 s.
