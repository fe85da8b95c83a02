# N1261: HAProxy lost a reload, and kept a stopped task

**Found by** `IngressTest`: one 503 among 1,278 requests through HAProxy, and none through Traefik. Eight tasks had been replaced, but the log showed only two reloads.

**Wrong guesses.** A request that reached the old process after its backend had stopped: its counters included the failed request. A race in `leastconn`: not needed to explain it.

**Cause.** The worker signalled each change at once, and changes are 100 ms apart. HAProxy 2.6 loses a `SIGUSR2` that arrives during a reload. With two changes and two signals, on a loaded machine:

| Gap | Runs of 8 that kept the first file |
|---|---|
| 5 ms | 2 |
| 20 ms, 50 ms | 8, 8 |
| 100 ms, 300 ms, 1 s | 0 |

A task with the default CPU limit reloads more slowly than that.

**Fix.** Signals are at least 1 s apart, the interval that already followed a task's start. Repeating the last signal would also cover a slower reload, but would reload every program twice.

**Test.** `FileUpdateTest.signalsAreAtLeastASecondApart` failed without the fix.

**Cost.** A change that follows another reaches the program up to 1 s later. A reload that takes longer can still lose a signal.
