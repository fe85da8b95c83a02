# The memory of rendered inputs

## Problem

11,000 jobs whose template repeats a 64 KB secret 16 times are small in the state, and take 11 GB once rendered. At
`3d02ebf` all three servers of a `tiller dev` cluster ended with `OutOfMemoryError`. The kept rendering was only the first of five causes:

- Each revision kept its rendered files, and its unpacked templates, which the state stores once for all jobs.
- The limit of 1 MiB was checked after up to 64 files of 1 MiB each had been rendered.
- A rendering that failed, also for its size, was repeated every second.
- Messages were queued by count. A connection closes at 32 MiB of unwritten output, which hits every job on that worker.
- A change was rendered and queued for all workers in one step, on the thread that also answers new tasks.

## Options

| Option | Judgement |
|---|---|
| Intern equal files, and nothing else | Passes the reported case. One differing character in each template defeats it. |
| Charge the rendered size to the state budget | The size depends on secrets and on other jobs' counts, so a `secret put` or a scale-up would have to be refused for another job's sake. |
| Refuse to render past a total | Whoever comes after the large jobs fails, which is the wrong job. |
| Let workers acknowledge inputs | Exact flow control, but workers of 0.2.0 send no acknowledgement. |
| **Keep a digest, and render when the connection can take the message** | Chosen. Nothing has to be refused: an overflow costs time, and only that of large inputs. |

Only the last was built. A subscription is a digest and task ids. A 32 MiB cache saves renderings, and a weak table makes
equal files one object. The socket's completion of a write is the flow control.

To notice changes, a revision needs the names of its sources. A template can name 15,000 secrets, and jobs that differ in one
character share nearly all of its bytes in the state, so the names would be the next unbounded cache. A revision keeps at most 64
hashes, and beyond that depends on its whole namespace.

**Two queues.** Turns by namespace do not protect a small job in the namespace of the 11,000. The size of a rendering is unknown
before it is made, so every rendering is first tried within 16 KiB and 5,000 steps, and moves to a second queue if it exceeds them. A step
of the thread sends up to 64 small inputs and one large one. A second thread would remove the remaining wait for one large
rendering, but needs the listings and the invalidation to be shared between threads; it was not built.

**Pacing.** A system job that lists a rolling service of 3,000 tasks has a file of about 100 KB, which changes ten times a second. For
1,600 workers of one server that is 1.6 GB/s through the event loops that also carry assignments. The next round of a job's updates
now waits 30 ns for each byte of the last. A task's first inputs are not paced, and precede updates.

## Results

`tiller dev --servers 3` with simulated workers, on a machine that other builds kept at a load of about 60 on 32 cores, one run each. The times
show only the order of magnitude. The probe submits a job with a small template, and waits for its address.

| Case | `3d02ebf` | Now |
|---|---|---|
| The 11,000 jobs, 100 workers | All servers exit | All tasks run after 89 s. Live heap 52 to 68 MiB. Probe: p50 70 ms, maximum 841 ms (idle cluster: 100 and 870) |
| A system job on 1,000 workers lists a rolling service of 3,000 tasks | Probe: p50 1,932 ms, maximum 9,221 ms (idle: 386 and 5,547) | Probe: p50 64 ms, maximum 371 ms (idle: 118 and 1,739) |

The gains of the two queues and of pacing were not measured apart; `InputBoundsTest` counts messages for each. 8,000 workers were not run.
