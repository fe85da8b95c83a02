# N391: regexps were compiled on an event loop

**Found by.** A reading of the code (by a model).

**Symptom.** On a real server, eight connections submitted a valid job of 12 kB with 32 regexps. Another token's writes then took 201 ms at the median, and up to 2 s.

**Cause.** Only a body above 16 KiB left the event loop, but compiling one regexp of 256 bytes can take 15 to 40 ms.

**Fix.** A job with a regexp is validated on the threads for large bodies, in its flow's turn, and a plan on those for lookups. A batch stops validating once its client has left.
The same run gave 4 ms, and at most 194 ms.

**Test.** `StateViewsApiTest.regexpOfASmallBodyIsCompiledOffTheEventLoop`.

**Cost.** Such a job changes threads once more, and gets 429 if it waits 2 s for one.
