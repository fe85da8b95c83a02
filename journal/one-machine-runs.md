# Version 0.3.0 on one machine

Version 0.3.0 had figures only from ten machines, whose processors differ too much for a comparison of versions. These runs had one otherwise idle
virtual machine of 32 AMD EPYC vCPUs for 50 minutes. `3d02ebf` (version 0.2.0) and `81b654c9` ran `leader-kill` and `throughput` alternately, each with its own
benchmark and a trained cache. The remaining time went to single runs of the new commit. Times are in ms unless stated. Every run had 0 violations, 0 tasks never started
and 0 healthy tasks stopped.

| Scenario | Seed | Commit | p50, p99, max | Slowest acknowledgement | Changes/s | Placements/s | Server cores | CPU-s per 1,000 | Live heap, RSS (MiB) | Elections | Serving after | Steal (s) | Whole run (s) |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `leader-kill` | 9101 | `3d02ebf` | 7.3, 43.3, 1,892 | 191 | 2,000 | 7,499 | 9.9 | 1.339 | 320, 1,129 | 1 | 6,822 | 78 | 114 |
| | 9101 | `81b654c9` | 6.8, 57.6, 242 | 203 | 2,000 | 7,540 | 10.9 | 1.469 | 364, 1,176 | 1 | 5,762 | 117 | 131 |
| | 9102 | `3d02ebf` | 5.9, 33.9, 248 | 240 | 2,000 | 7,307 | 9.4 | 1.308 | 323, 1,107 | 1 | 4,136 | 10 | 98 |
| | 9102 | `81b654c9` | 4.9, 31.4, 266 | 218 | 2,000 | 7,367 | 10.2 | 1.400 | 371, 1,154 | 1 | 3,746 | 2 | 134 |
| | 9103 | `3d02ebf` | 5.1, 26.8, 196 | 168 | 1,999 | 7,442 | 8.8 | 1.195 | 322, 1,095 | 1 | 3,610 | 2 | 96 |
| | 9103 | `81b654c9` | 5.3, 39.3, 321 | 273 | 2,000 | 7,434 | 10.8 | 1.466 | 369, 1,199 | 1 | 4,311 | 7 | 103 |
| `throughput` | 9201 | `3d02ebf` | 19,839, 33,517, 49,205 | 38,823 | 6,408 | 23,078 | 13.6 | 0.596 | 518, 2,096 | 0 | | 4 | 157 |
| | 9201 | `81b654c9` | 20,548, 39,014, 42,261 | 42,261 | 6,040 | 12,557 | 15.4 | 1.243 | 533, 1,946 | 0 | | 366 | 182 |
| | 9202 | `3d02ebf` | 22,668, 36,509, 41,779 | 41,875 | 6,218 | 22,636 | 13.7 | 0.613 | 522, 1,738 | 0 | | 5 | 146 |
| | 9202 | `81b654c9` | 11,155, 37,937, 41,570 | 41,570 | 6,088 | 12,746 | 15.4 | 1.225 | 607, 2,038 | 0 | | 322 | 179 |
| | 9203 | `3d02ebf` | 16,078, 30,805, 34,238 | 34,294 | 6,596 | 23,864 | 13.5 | 0.575 | 519, 2,118 | 0 | | 2 | 139 |
| | 9203 | `81b654c9` | 9,780, 17,316, 20,968 | 21,181 | 7,740 | 16,093 | 16.7 | 1.057 | 563, 2,086 | 0 | | 9 | 154 |
| `wave` | 9317 | `81b654c9` | 4.6, 23.2, 68.3 | 56.6 | 2,000 | 7,465 | 9.5 | 1.293 | 341, 1,153 | 0 | | 7 | 136 |
| `wave --with all --weight 20` | 9316 | `81b654c9` | 11,571, 19,936, 29,494 | 26,214 | 3,117 | 19,966 | 12.7 | 0.673 | 1,246, 3,917 | 4 | | 8 | 279 |
| `slow-leader` | 9315 | `81b654c9` | 8.7, 160, 730 | 637 | 2,000 | 7,320 | 10.9 | 1.559 | 416, 1,152 | 4 | | 317 | 230 |
| `mixed-wave` | 9314 | `81b654c9` | 64.4, 342, 712 | 449 | 1,997 | 6,769 | 13.1 | 1.961 | 860, 2,103 | 0 | | 95 | 127 |
| `two-server-loss` | 9313 | `81b654c9` | 7.0, 101, 717 | 388 | 2,000 | 7,419 | 11.1 | 1.517 | 377, 1,202 | 1 | | 77 | 140 |
| `slow-follower` | 9312 | `81b654c9` | 6.5, 31.3, 98.7 | 59.6 | 2,000 | 7,400 | 11.1 | 1.546 | 394, 1,231 | 0 | | 76 | 149 |
| `full-restart` | 9311 | `81b654c9` | 6.3, 9,439, 12,772 | 12,772 | 2,000 | 6,662 | 13.8 | 2.103 | 331, 1,226 | 3 | 6,556 | 5 | 106 |

- With `all`, the probe had 5,825, 12,268 and 18,262. The flood wrote 123 jobs and 3.1 secrets a second, rendered files were up to 3,131 old, and a drain did not finish.
  Leases ended 40,336 tasks; `zone-loss` is part of `all`. The wave's slowest start was scheduled at 23.4 s and acknowledged after 12,418.
- `slow_server_p99_ms` was 50 in `slow-leader` and 36.8 in `slow-follower`. `packet_loss` dropped 4,485 and 23,009 packets.
- The slowest start of each new `leader-kill` was scheduled 71 to 80 ms after the time of the kill, and acknowledged after 179, 186 and 235.
  That of `slow-leader` was scheduled at 5.2 s under `slow_network`, and acknowledged after 501. That of `two-server-loss` was scheduled 1.3 s into the fault,
  acknowledged after 30, and superseded. That of `slow-follower` was under `slow_cpu`.
- The new `throughput` runs got 20,396, 19,746 and 17,187 responses with status 429.
- In `wave` the server with the fewest plans made 19.4% of them.

## What the runs show

- **No gain in `leader-kill`.** Apart from one old maximum of 1,892, with an acknowledgement of at most 191, the new maxima are the higher ones. It takes 7 to 23% more CPU for each placement, in all three pairs.
- **No certain gain in `throughput`.** Only the third pair had little steal time on both sides: 7,740 changes/s against 6,596. The new commit starts 33 to 46% fewer tasks a second, on more cores.
  A guess is that more changes are superseded before their tasks start; that count was not recorded. Whether the steal time of the first two new runs came from the host's other guests or from this load is unknown.
- **The probe's delay under `all` was not only the replayer's.** With [a sending thread for the wave](benchmark-conditions.md#each-condition-is-another-user), it still waits 5.8 s at the median. [Later runs](overload-by-reads.md) found that it needs more than its share.
- Runs took longer than planned, 96 to 279 s each, so ten of 17 planned scenarios did not run: `large-specs`, `fleet-start`, `leader-pause`, `follower-restart`, `overload`, `idle`, and
  the wave with `flood`, with `drain`, with `templates`, and with `blocked-jobs,regexps,chain,readers`.

## The figures that these replace

At `e2fda30`, in one run, `full-restart` stopped no task and served after 7.9 s. [The consensus driver's entry](consensus-driver.md) has the runs of `wave` and `leader-kill` at `2d5bf9e`, with
`--serial-changes`: p99 22.8, 22.8 and 25.2 at 1.01, 1.01 and 1.07 CPU-seconds per 1,000 placements, and maxima of 267, 281 and 368 with the leader killed.

## A second series

After the changes to [the heap](garbage-collector.md#a-young-generation-that-grows-with-the-heap), [the failover](killed-leader.md) and [the restart](restart-phases.md).
`leader-kill` ran alternately on a fresh machine of the same size, whose host keeps its memory. The gain belongs to those changes together.

| Seed | Commit | p50, p99, max | Slowest acknowledgement | CPU-s per 1,000 | RSS (MiB) | Serving after | Steal (s) |
|---|---|---|---|---|---|---|---|
| 7101 | `cb524953` | 5.7, 44.4, 310 | 299 | 1.48 | 1,389 | 6,848 | 61 |
| | `22ba7d3b` | 5.0, 32.1, 216 | 176 | 1.40 | 1,926 | 4,242 | 32 |
| 7102 | `cb524953` | 4.5, 30.3, 296 | 260 | 1.30 | 1,155 | 3,672 | 1 |
| | `22ba7d3b` | 4.5, 26.5, 194 | 152 | 1.27 | 2,186 | 3,109 | 2 |
| 7103 | `cb524953` | 4.6, 29.1, 247 | 227 | 1.32 | 1,153 | 3,604 | 4 |
| | `22ba7d3b` | 4.6, 24.2, 171 | 98 | 1.29 | 2,141 | 2,965 | 2 |

The other runs had the servers of `ef0f3c4e`, on an otherwise idle machine. **Its host withheld 2 to 24% of the CPU** in the ten seconds that were sampled of each of eight runs.
The first four ran before the replayer's heap was pre-touched.

| Scenario | Seed | p50, p99, max | Changes/s | CPU-s per 1,000 | Live heap, RSS (MiB) | Elections | Steal (s) |
|---|---|---|---|---|---|---|---|
| `mixed-wave` | 7206 | 11, 124, 519 | 2,000 | 1.82 | 832, 2,738 | 0 | 275 |
| `throughput --duration 30` | 7207 | 4,480, 7,209, 11,891 | 8,242 | 0.83 | 462, 2,391 | 0 | 130 |
| `wave` | 7208 | 5.9, 47, 219 | 2,000 | 1.33 | 352, 2,507 | 0 | 238 |
| `mixed-wave` for 85 s, with [three faults](minority-limits.md#one-machine) | 7300 | 15, 1,497, 4,286 | 2,000 | 1.89 | 950, 3,207 | 3 | 246 |
| `throughput --duration 30` | 7210 | 4,275, 7,248, 10,820 | 8,276 | 0.86 | 463, 2,502 | 1 | 93 |
| `wave` | 7211 | 10, 976, 2,140 | 2,000 | 1.45 | 350, 2,517 | 3 | 549 |
| `slow-leader` | 7212 | 4.6, 25, 363 | 2,000 | 1.32 | 414, 2,521 | 4 | 185 |
| `two-server-loss` | 7213 | 5.0, 30, 315 | 2,000 | 1.29 | 384, 2,470 | 1 | 192 |
| `slow-follower` | 7214 | 9.5, 34, 222 | 2,000 | 1.44 | 411, 2,582 | 0 | 724 |
| `large-fleet` | 7217 | 11,845, 26,170, 32,139 | 1,413 | 5.38 | 1,373, 4,534 | 21 | 1,264 |
| `wave --no-standby` | 7218 | 6.4, 203, 1,139 | 2,000 | 1.35 | 305, 2,541 | 0 | 264 |

By mistake, two earlier runs of that commit had only 24 cores: `wave` 8.8, 52 and 148, and `mixed-wave` 71, 530 and 1,432.

- **`large-fleet` failed: 31,681 healthy tasks lost their leases.** The first of them did so during setup, which took over seven minutes and reached term 80. Version 0.1.0 had stopped none.
  The machine was 98% busy. Handshakes of reconnecting workers took nearly six cores. On three servers whose logs were read, mixed collections took 266 to 426 ms at the median,
  which is above the silence that starts an election. How much the third connection, that shorter silence and the larger young generation each contribute was not measured. The other runs had no violation.
- **The `wave` of seed 7211** replaced three leaders in its first second, two for a slow processor and one for silence. The host later withheld 24% of the CPU, which is the likely cause.
  The maxima of the other two waves were not traced.
- **`throughput`.** In seed 7210 the leader's thread ran for 76% of the time and waited for a processor for 20%. The client's one thread ran for 92% and 101% of a core in the two runs,
  so this scenario is also at the limit of one Java client.
- **`mixed-wave`.** The leader's thread ran for 62%. The two fleets took 6.5 cores, and the servers 12.9.
- **Idle**, five servers took 1.59 cores and 275 MiB of live heap each, and with `--no-standby` 1.74 cores and 247 MiB. With the waves above, that puts the cost of two standby connections
  at 28 to 47 MiB for each server. Their CPU is below the noise of these runs. It was not measured in `large-fleet`.
