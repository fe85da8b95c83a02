# N223: a client's first write was uploaded twice

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** Over 850 kbit/s, a batch of 1 MB timed out. The client of 0.2.0 needed 11.6 s for it.

**Cause.** A regression of the [expiry of writes](bug-H10-late-write-after-pause.md): the client learned the server's clock from the refusal of its whole first write.

**Fix.** Without a reading, a write of over 16 KiB is preceded by a readiness probe, whose response has one.

**Test.** `LateWriteApiTest.largeFirstWriteIsUploadedOnce`.

**Cost.** None beyond that round trip. Behind a load balancer, a write that reaches a server whose clock is unknown is still sent again.
