# N304: a slewed clock shortened the life of idempotency keys

**Found by** an independent tester of the core (a model).

**Symptom.** The leader's clock ran 8.3% fast, as chrony allows by default. Of 155 dispatches that were repeated after 290 s, with their key and its age, six launched a second child.

**Cause.** The same as that of L8: a generation of keys lasted 300 s on the slewed clock, and the check of `Tiller-Key-Age-Ms` took that for real time.

**Fix.** The leader keeps generations and protected records a ninth longer. The check of a key's age allows for a slow clock on the client, and a fast one on the server.

**Test.** `IdempotencyTest.keyLastsFiveMinutesAlthoughTheLeadersClockIsATenthFast` failed without the fix, and `KeyHorizonTest` covers the check. The tester's script passes on real processes.

**Cost.** Up to a ninth more idempotency records, within the same bounds of size. A repeat that has no record can get 409 from an age of 270 s, instead of 300.
A leader whose clock is faster than NTP can make it still shortens the retention in proportion.
