# The release runs of 0.4.0 on one machine

Each series had a fresh virtual machine of 32 AMD EPYC vCPUs and 128 GiB, which ran nothing else, and a trained cache. [Another entry](entry-interval-and-release-runs.md) has the runs on separate machines.
Times are in ms, and three in a row are p50, p99 and max. "CPU" is the servers' CPU-seconds per 1,000 placements. "Steal" is in CPU-seconds, over the whole run with its setup and checks.
Unless the text says otherwise, a run had no violation, no task that never started and no healthy task that stopped.

## What the runs found

- **[N1401](bug-N1401-signature-of-a-dropped-revision.md): the wave with identities crashed the servers**, in both runs (`6af390ea` and `6395dd37`), within 9 s of the wave's start. The host withheld about 1,170 CPU-seconds of each, and the setup took about 100 s. With the fix, one run finished without a violation, but far from its targets; its setup took 81 s, and the busiest threads were the servers' input threads, at 45 to 48%.
- **[N1400](bug-N1400-extra-task-kept-by-a-scale-down.md): `chaos` had two extra tasks with `max_surge: 1`**, in both runs. The second run's records showed the cause. The first was not traced, and the fixed code did not run `chaos` at full size.
- **No gain in the maximum of a leader's kill with mixed jobs**: 373 to 510 against 398 to 473. The p99 and the restart are better, and the CPU time is equal.
- **`quorum-loss` needs 30.8 s** until all tasks run again, against a target of 8. It was not analysed.
- **The slowest task of `site-loss` that was assigned to no lost worker waited 25.3 s.** Its job was changed 1.05 s after the loss.
- **Under `all`, the conditions' own work starves**: `crash-loop` had 70 restarts a second, `hot-job` waited 16.8 s at the median, and some of the blocked jobs never showed their reason.

## Against 0.3.0 and the baseline

`1a0e1a4b` alternated with `5d4f8d9b` and `e9e912f`, each with its own benchmark, all with seed 1401. Version 0.3.0 has no `--jobs`, so both sides replayed the traces that the new benchmark generated, with the scenario named `mixed-wave`.
Each run of `leader-kill` had one election; the baseline does not report them.

| Run | Commit | Start | Acknowledgement | Changes/s | CPU | Live heap, RSS (MiB) | Serving after | Steal |
|---|---|---|---|---|---|---|---|---|
| `leader-kill --jobs mixed --duration 50` | `5d4f8d9b` | 9.4, 325, 473 | 6.9, 309, 564 | 1,999 | 1.85 | 770, 3,179 | 12,099 | 8 |
| | `1a0e1a4b` | 10.6, 153, 437 | 8.3, 114, 270 | 2,000 | 1.89 | 552, 7,935 | 5,834 | 5 |
| | `5d4f8d9b` | 10.0, 276, 407 | 7.5, 261, 507 | 2,000 | 1.89 | 764, 3,395 | 10,789 | 2 |
| | `1a0e1a4b` | 9.8, 98, 373 | 7.8, 69, 242 | 2,000 | 1.85 | 573, 4,937 | 4,660 | 3 |
| | `5d4f8d9b` | 10.1, 230, 398 | 7.5, 213, 363 | 2,000 | 1.87 | 767, 3,402 | 10,311 | 6 |
| | `1a0e1a4b` | 10.5, 197, 510 | 8.4, 141, 267 | 1,999 | 1.87 | 558, 5,823 | 4,468 | 10 |
| `mixed-wave --rate 10 --duration 5` | `5d4f8d9b` | 12,927, 25,255, 26,050 | 13,047, 25,244, 26,050 | 3,262 | 1.52 | 736, 2,741 | | 20 |
| | `1a0e1a4b` | 7,861, 15,286, 16,217 | 7,891, 15,248, 16,217 | 4,899 | 1.30 | 553, 6,210 | | 2 |
| | `5d4f8d9b` | 12,138, 23,665, 24,519 | 12,122, 23,656, 24,508 | 3,436 | 1.46 | 726, 2,734 | | 3 |
| | `1a0e1a4b` | 8,467, 16,097, 16,831 | 8,460, 16,071, 16,831 | 4,719 | 1.33 | 574, 5,932 | | 3 |
| | `5d4f8d9b` | 11,824, 23,625, 24,409 | 11,868, 23,611, 24,386 | 3,481 | 1.46 | 714, 2,784 | | 6 |
| | `1a0e1a4b` | 8,044, 14,797, 16,044 | 8,034, 14,754, 16,044 | 5,003 | 1.26 | 554, 6,352 | | 3 |
| `leader-kill` | `e9e912f` | 4.8, 314, 1,127 | 3.8, 289, 1,159 | 2,000 | 1.67 | 410, 2,332 | 17,149 | 3 |
| | `1a0e1a4b` | 5.5, 32, 232 | 5.3, 31, 180 | 2,000 | 1.55 | 395, 2,505 | 3,185 | 3 |
| | `e9e912f` | 4.8, 312, 1,082 | 3.7, 292, 1,104 | 2,000 | 1.67 | 410, 2,500 | 17,247 | 2 |
| | `1a0e1a4b` | 5.2, 28, 259 | 5.0, 28, 202 | 2,000 | 1.49 | 390, 3,619 | 3,478 | 1 |
| | `e9e912f` | 4.3, 298, 1,170 | 3.5, 279, 1,176 | 2,000 | 1.62 | 412, 2,383 | 13,352 | 1 |
| | `1a0e1a4b` | 5.8, 32, 291 | 5.6, 32, 224 | 2,000 | 1.56 | 391, 3,097 | 3,855 | 11 |

In the new version's six failovers, detection took 42 to 59, the election 25 to 44, the first decision 54 to 90 and the backlog 18 to 99. At saturation its busiest thread, a replica thread, ran for 50% of the time.

## Each scenario once

All with seed 1. "Start" leaves out the `worker_faulted` tasks, which the next table has. "Failed" requests include those that took over 15 s.

| Scenario | Commit | Start | Acknowledgement | Changes/s | CPU | Live heap, RSS (MiB) | Elections | Failed | Steal |
|---|---|---|---|---|---|---|---|---|---|
| `mixed-wave` | `ccec5f2d` | 8.6, 61, 341 | 6.9, 53, 121 | 2,000 | 1.76 | 563, 5,398 | 0 | 0 | 31 |
| `site-loss` | | 15, 945, 25,282 | 11, 704, 1,047 | 2,000 | 1.90 | 638, 6,475 | 1 | 0 | 4 |
| `chaos --jobs mixed` | | 8,901, 21,833, 69,094 | 9,911, 20,844, 23,076 | 1,726 | 3.36 | 669, 5,946 | 6 | 22 | 19 |
| `leaderless` | | 79,331, 120,075, 123,681 | 79,218, 119,955, 123,739 | 1,521 | 1.76 | 801, 8,703 | 2 | 4,096 | 9 |
| `slow-disks` | | 26,429, 45,986, 47,775 | 26,664, 45,950, 47,774 | 1,636 | 2.09 | 652, 6,134 | 1 | 4,287 | 11 |
| `slow-leader --jobs mixed` | | 9.9, 269, 658 | 8.2, 225, 512 | 2,000 | 1.76 | 678, 5,409 | 3 | 0 | 5 |
| `full-restart --jobs mixed` | | 21, 13,693, 16,344 | 13, 13,776, 16,340 | 1,869 | 2.74 | 532, 4,918 | 3 | 10 | 4 |
| `wave --with all --weight 20` | | 364, 5,314, 22,131 | 322, 5,024, 10,616 | 3,557 | 0.70 | 1,500, 4,761 | 1 | 0 | 3 |
| `chaos --jobs mixed` | `6af390ea` | 38,196, 42,306, 88,390 | 38,373, 42,114, 46,816 | 1,288 | 3.68 | 606, 5,474 | 4 | 6,049 | 1,072 |
| `overload` | | 104,353, 198,029, 199,810 | 104,356, 198,062, 199,810 | 4,771 | 1.18 | 538, 6,208 | 0 | 872,310 | 2,235 |
| `mixed-wave --with gangs` | | 95, 3,307, 8,666 | 61, 3,139, 8,909 | 2,166 | 1.97 | 552, 6,159 | 0 | 0 | 912 |
| `hard-jobs` | | 8.5, 4,443, 4,741 | 5.1, 43, 106 | 2,067 | 1.04 | 359, 3,488 | 0 | 0 | 1 |
| `rollouts` | | 6.8, 76, 3,010 | 5.7, 45, 206 | 2,000 | 1.85 | 396, 2,830 | 1 | 0 | 3 |
| `quorum-loss` | | 16,124, 44,072, 66,147 | 16,221, 44,018, 47,157 | 1,823 | 2.39 | 567, 4,678 | 2 | 4,108 | 3 |
| `damaged-state` | | 5.2, 532, 1,183 | 4.9, 486, 1,102 | 2,000 | 1.49 | 362, 3,727 | 2 | 0 | 2 |
| `worker-loss` | | 5.4, 44, 541 | 5.1, 42, 162 | 2,000 | 1.56 | 357, 2,899 | 0 | 0 | 2 |
| `wave` | `6395dd37` | 25, 136, 532 | 25, 136, 354 | 1,999 | 1.43 | 349, 3,051 | 0 | 0 | 1,098 |
| `fleet-start` | | 12,295, 19,151, 19,253 | 11,783, 19,105, 19,191 | 2,084 | 0.94 | 279, 3,000 | 0 | 0 | 456 |
| `large-job` | | 18, 773, 948 | 18, 148, 225 | 1,999 | 1.42 | 307, 2,953 | 0 | 0 | 498 |
| `mixed-wave --jobs identity --duration 30` | `48a5f8e8` | 293, 3,048, 7,140 | 99, 560, 1,131 | 1,998 | 3.12 | 549, 6,555 | 0 | 0 | 201 |

| Scenario | `worker_faulted`, and their start latency | Tasks that leases ended | Lost tasks ran again after | Earlier changes | Later changes | Changes that waited for a lease |
|---|---|---|---|---|---|---|
| `site-loss` | 22,413: 10,952, 25,255, 27,018 | 95,625 | 27,460 | 10, 850, 1,695 | 17, 878, 2,802 | 2,723, 24,621, 26,995 |
| `worker-loss` | 4,498: 6,958, 21,202, 22,010 | 25,091 | 22,092 | 5.3, 27, 22,010 | 5.4, 53, 20,559 | 6.3, 19,278, 21,866 |
| `wave --with all --weight 20` | 366,906: 97,163, 144,346, 149,839 | 40,914 | 51,797 | 6.4, 4,561, 51,753 | 530, 5,492, 41,777 | 2,310, 44,567, 51,394 |
| `chaos`, the first | 73,932: 16,167, 70,760, 78,470 | 0 | 63,250 | 24, 1,981, 69,473 | 12,607, 40,421, 69,480 | 2,269, 62,029, 76,621 |
| `chaos`, the second | 93,135: 40,578, 85,373, 93,071 | 0 | 85,932 | 416, 8,475, 90,510 | 39,393, 64,704, 87,585 | 29,147, 82,610, 90,543 |

- `slow-leader` replaced its leader for the delay, the processor and the packet loss, after 222, 247 and 121. Its slowest start came at the beginning of the delay.
- `damaged-state` replaced a leader whose replica was stuck for 467, and one that was silent for 403.
- Under `all`, `large-jobs` had 20,021 placements a second, rendered files were up to 2,740 old, and the flood wrote 326 jobs and 4 secrets a second. Drains did not finish there or in `chaos`.
- The slowest change beside the gangs was acknowledged only after 8.7 s, while the probe's maximum was 649. It was not traced.

## Nomad and Kubernetes

The rigs and the method are those of [the first comparison](peers.md), with smaller first loads to fit the time. Nomad 1.11.3, Kubernetes 1.34.3 with etcd 3.4.16, and `48a5f8e8` ran once each, in turn on vCPUs 0 to 15 of one machine, with about 1 s of steal.
Each later step took 20 s, and the leader was killed 5 s into the last. Tiller's first load was its setup phase, timed by `--records` from the first request to the last start.

| | Nomad | Tiller, with a JWT for each task | Kubernetes | Tiller, without JWTs |
|---|---|---|---|---|
| First load | 3,090 jobs with 19,288 tasks, stopped after 60 s | 10,000 such jobs with 63,868 tasks | 60,000 pods | 60,000 jobs of one task |
| Its placements/s | 276 | 5,565 | 1,892 | 6,357 |
| Without a fault | 65, 120, 142 at 100/s | 7.6, 11.2, 21.6 | 12, 77, 135 at 946/s | 3.7, 8.4, 25.6 |
| The leader killed | 68, 3,748, 4,339 | 7.2, 19.3, 155 | 14, 7,229, 8,789 | 3.7, 33, 218 |
| CPU in those two steps | 44 and 42 | 27 | 11.8 and 10.9 | 6.6 |
| RSS, MiB | 1,238 in the largest server | 1,329 | 15,249 in all | 3,140 in the largest server |

Kubernetes also ran at 473/s (9.6, 37, 71) and 1,892/s (105, 541, 591), so it had 126,220 pods at the kill, against Tiller's 83,650 tasks. Nomad had a third of Tiller's state.
Tiller's first loads took about 10 s on cold code, and are not comparable with the first comparison's 28,279 and 12,325 a second, which had 250,000 tasks and no JWTs.

## What did not run at full size

- **`soak`.** It was started on a machine with other work, whose load average was 190 to 800. It got a seventh of its responses, exhausted that machine's memory with 58 GiB, and was stopped after 22 minutes without a result.
- **Only at `--scale 0.03`**, on that machine and at `6395dd37`, each without a violation: `wave-on-network`, `slow-network`, `slow-follower`, `two-server-loss`, `follower-restart`, `follower-lag`, `follower-pause`, `follower-wipe`, `leader-pause`, `leader-isolate`, `leader-stall`, `rolling-restart`, `false-reports`, `long-lease`, `large-specs`, `mixed-wave --with devices`.
- **`reconnect-storm` at that scale stopped 6,290 healthy tasks.** The machine's load average was above 100, and starts waited up to 32 s. Its logs were not kept, so the overload is a guess, not a traced cause.
- **Not at all:** `throughput`, `idle`, `large-fleet` on one machine, single conditions other than those above, and any other scenario that this entry does not name.
