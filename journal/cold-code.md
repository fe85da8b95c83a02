# Cold code at the start of a wave

## Problem

The first full-size wave had a p99 of 660 ms and a maximum of 2.9 s, and the timeline put nearly all of
it in the first three seconds, with each server using 4 to 7 cores. The setup only creates jobs. The
first update, scale, stop and read each hit branches that the optimizing compiler had cut as never
taken, so the hottest methods of seven JVMs fell back to the interpreter together.

My first guess was the collector. Switching it helped far less than the flags below.

## Options

One run each, full size, the first 22 s of a wave on an otherwise idle 32-vCPU machine. The first second
weighs three times as much here as in a 60 s run. Latencies are in ms.

| Servers | p99 in second 0 | p99 | Max | p50 later | Setup, s |
|---|---|---|---|---|---|
| ZGC | 1,728 | 903 | 1,965 | 5 to 7 | 33 |
| G1 | 1,330 | 539 | 1,495 | 4 | 25 |
| G1, no uncommon traps | 163 | 47 | 334 | 4 | 17 |
| G1, C1 only | 79 | 37 | 120 | 7 to 8 | 27 |
| ZGC, no uncommon traps | 240 | 71 | 379 | 5 | 18 |

The compiler flags were also set on the load generator and the fleet, so the table does not say how
much of the gain is the servers' own.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes C2 compile untaken branches instead of
trapping on them. The steady-state median and CPU were the same within noise. C1 alone has the best
start, but its median is nearly twice as high and the leader's thread was 71% busy instead of 50%,
which leaves no room above the wave's rate. So: C2 without traps.

## Rehearsal

Flags do not help code that has never run: updates before the first wave, and the whole controller on
a follower that becomes leader. Once a cluster is large, each server runs a controller on a
private copy of its state for about 15,000 changes and discards the result. The state is immutable, so
this can affect nothing, and small clusters pay nothing. The figures are for the first version, which
changed the cluster's own jobs once there were 3,000. That was too late for `fleet-start`, so it now
also starts at 1,000 workers, and parses and renders jobs of its own.

| Rehearsal | p99 in second 0 | Max |
|---|---|---|
| Off (one run) | 271 | 405 |
| On (four runs with G1) | 62, 127, 161, 215 | 130 to 250 |

Other settings differed between these runs (batching, heap), so this is weak evidence. With it, the
first full-size leader kill had a maximum of 421 ms.

## Compiling less, and sooner

In `fleet-start` the optimizing compiler took 44 to 53% of each server's CPU samples and 43% of the
replayer's, and the machine had no idle core. One run each on 24 cores of a shared machine, on which the
first row varied from 10.0 to 11.8 s. Flags apply to all JVMs, and the cache to the servers.

| Variant | Last start, s | Servers' CPU-s per 1,000 |
|---|---|---|
| No traps | 10.0 | 0.67 |
| Three compiler threads | 10.1 | 0.65 |
| C1 only | 11.8 | 0.62 |
| Less inlining (depth 6, 100 bytecodes, 1,000 bytes) | 8.4 | 0.52 |
| Default traps | 10.3 | 0.74 |
| An ahead-of-time cache with profiles | 8.9 | 0.59 |
| The cache and default traps | 8.5 | 0.54 |
| The cache, default traps and less inlining | 7.7 | 0.45 |

With profiles from a server that has followed and led, the JVM compiles a method when its class is
initialized, and the branches that matter are already known. So traps can stay on, which is cheaper: the
limit of 0 also turns off intrinsics such as `Arrays.copyOf`. On a dedicated machine, traps took
`fleet-start` from 6.2 to 5.7 s and its CPU from 0.44 to 0.40. A server without the cache keeps the limit of 0.

The cache has to come from somewhere. Recording a production server needs a clean exit, which a crash
does not give. Training in the background at first start would run a second cluster on a production
host unasked, and training before each start would add a minute to an outage after a Java upgrade. So
it is one step of the installation, `tiller train`, and a server works without it. The rehearsal stays,
because a follower does not initialize the controller's classes.

### In the archive

That step took two minutes on each server after each upgrade. `bin/dist` now runs it once, and the archive has the cache: 113 MB, which makes it 82 MB compressed.

| Option | Why not, or why |
|---|---|
| In the background, at the first start | One training took 600 CPU-s, and its largest process 8 GB. On a production host that is the load of a slow server, and the installation is not writable |
| No cache | An empty server served after 4.0 s without it and 1.8 s with it, in one run each on a busy machine. Its absence adds 0.9 s to the first two phases of [a restart at full size](restart-phases.md#with-merged-replay-and-mapped-parts) |
| **In the archive** | It fits only the JDK that built it. Operators build the archive themselves, and `tiller train` remains for any other JDK |

Three things had tied a cache to its machine:

- Its name had the JDK's path. It now has the vendor, version and architecture.
- The JVM expands `lib/*` in the order of the directory, and rejects a cache that was made with another order. The launcher now lists the jars.
- JDK 25 stores machine code for its call adapters, and runs it without checking the processor ([adoptium-support 1507](https://github.com/adoptium/adoptium-support/issues/1507)). That is turned off.

An archive that was unpacked elsewhere started with `-XX:AOTMode=on`, which fails if the cache is rejected. It was not tried on another processor.

## Whether the rehearsal still pays

With the trained cache, on real machines, the same seed and a leader that is killed in second 15. One run each, in ms.

| Rehearsal | Second 0: p50, p99 | Second 15: p50, p99, max |
|---|---|---|
| On | 14, 48 | 44, 215, 261 |
| Off | 14, 44 | 142, 335, 414 |

The cache alone covers the start of a wave. A new leader's first second was three times as slow at the median without the
rehearsal, so it stays. The evidence is weak: a later run with the rehearsal had a maximum of 510 ms.
With the cache, the library preloader still takes 0.17 CPU-s off the main thread of a starting server (one run), so it stays too.
The warm-up code of the client, the CLI and the benchmark was not measured again.
