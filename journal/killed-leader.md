# A killed leader

## Problem

`leader-kill` had a maximum of 242 to 321 ms on one machine, against a target of 150. The runs below are diagnostic: they had 24 cores, with builds on the other 8.

## Detection

The followers start an election once both connections to the leader have closed, which took about 100 ms after the kill. Linux frees a killed process's memory first, and then releases its
files from the highest descriptor down. The peer connections are among the oldest, so they closed after those of 4,800 workers.

Each peer socket now has a duplicate above all other descriptors. The close then came 54 ms after the kill in one run, and the first connection attempt was reset after 118 to 126 ms, when the listener closed.
In six further kills, detection took 47 to 62 ms from the last message. That the rest is the freeing of memory was not measured.

## The other phases

Replays of the wave at full size with several faults each. The servers logged their votes, steps and deoptimizations. Times are in ms.

| Scan of all jobs | Detection | Election | First decision | Backlog | Slowest start |
|---|---|---|---|---|---|
| Yields after each busy round (four kills in two runs) | 54, 53, 47, 54 | 29, 17, 27, 33 | 42, 21, 45, 23 | 55, 43, 48, 27 | 234, 186, 220, 277 |
| Yields for 300 ms after any busy round (two runs) | 62, 52 | 29, 32 | 25, 39 | 50, 67 | 169, 229 |

The backlog comes in several bursts: commands, plans, and the reports of the stops. One idle round between two of them started the scan, 12 ms after the election in one trace.
The scan now takes a few milliseconds of the first 300, but the gain in latency is within the noise of these runs.

An election of 29 ms had 7 for the pre-vote, 9 for the votes with their two writes in series, 6 for the commit of the term's first entry, and 6 to create the controller.
In the next 100 ms about 20 compiled methods of the new leader's thread were deoptimized.

**The target is missed.** Detection and election take 70 to 91 ms, and an update that waited then needs a stop, a report and a start behind the whole backlog.

## A wrong guess

One election took 41 ms, and the followers saw the close up to 4 ms apart, so a refused pre-vote seemed to wait for its repetition. A voter was made to answer again once it lost the leader.
Three traced elections had no such refusal, and the change let a stale request depose a leader in `ElectionTest`. It was not committed.

## With mixed jobs

Full size on 32 quiet cores, with the leader killed twice in each of four runs. **These servers had rejected their ahead-of-time cache** (N1140), which we noticed only afterwards; `-XX:StartFlightRecording` has the same effect.

| Phase | ms, in eight failovers |
|---|---|
| Detection, by the closed connection | 52 to 68 |
| Election, until the new leader has built its controller | 54 to 90 |
| Its first decision | 100 to 145 |
| The backlog of commands | 109 to 197 |
| The slowest acknowledgement; the slowest start, in each run | 350 to 466; 717 to 1,074 |

The scan of all jobs is not the cause: it had at most 4 of 79 to 100 samples of the leader's threads in that time. Nor are the clients, whose slowest acknowledgements end with the backlog.
**The new leader runs cold code.** In its first 0.4 s the JVM deoptimized 450 to 490 times, compiled about 900 methods, loaded 120 to 200 classes, and was in the interpreter in 25 to 35% of the samples.
The slowest starts are acknowledged with the backlog, and then need further rounds through that leader.

A slow leader (N1012) ends in the same backlog: detection took 222 ms, the election 75, the first decision 126 and the backlog 267, and the slowest start 1,129 ms.
A former leader also invited its clients back at once, a second before it left service as slow. It now waits 2 s (`LeaderOffload`); that run already had this change, so it is not the cause of the maximum.

On a starved machine, and in a cluster too small for the warm-up, a new leader's thread stalled three times for 1.1 s, and it was replaced as stuck. In that run of `slow-disks`, writes resumed after 17.6 s instead of 10.6 s.

### With the cache

One full-size run each, with two kills. The target of 250 ms is missed.

| Warm-up | Detection | Election | First decision | Backlog | Deoptimizations in 0.6 s | Slowest start |
|---|---|---|---|---|---|---|
| A controller with stand-ins, and tiny services | 52, 76 | 18, 24 | 53, 50 | 72, 90 | 260, 234 | 384 |
| A private term of the leader's own classes, with bursts, content, ports, surges, system and batch jobs | 52, 52 | 20, 20 | 121, 30 | 58, 55 | 175, 179 | 420 |

The second (311a64c6) gained nothing that shows, so it was removed. Most remaining deoptimizations are checks of a class. The slowest changes were acknowledged after about 190 ms, and needed as long again to start; that half was not traced.

One run of a slow leader with that warm-up took **2,888 ms**. The leader was replaced only after 1.96 s, as silent for 1.28 s. The cause was not found, and the run was not repeated.

**N1181, open.** A second run of `slow-disks` on the loaded machine repeated the 17 s: a cold leader's start counts as a stuck thread, and the needless second election takes 9 s on such disks. `SlowDisksTest.newLeaderStaysThroughAStallThatIsShorterThanAnElection` is expected to fail, and passes with a stall of 10 ms.
