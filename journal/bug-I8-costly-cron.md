# I8: A few hundred costly cron expressions stalled every leader

**Found.** By an independent tester of inputs (a model). With 300 to 400 idle templates of `* * 29 2 */7,0,0,...` in
`America/New_York`, no write succeeded for 68 s or more.

**Cause.** One search took 45 ms, because the library's search ran again for each daylight-saving transition until 2032.
It was charged no work, so a round took about 250 such steps.

**Fix.** `CronExpression` holds each field as bits, is cached, and searches by month. The search skips transitions that
cannot matter, and is charged. Whatever the estimates, a round now ends once its steps have taken 20 ms, so the leader
proposes between slow steps of any kind. A cron with `||` is now invalid; it had caused an internal error.

**Tests.** `CostlyInputTest.rareDatesCostANewLeaderLittle` and `roundEndsWhenItsStepsTakeLongerThanTheirEstimates`. In
one comparison with the old search, 100,000 random expressions (90,372 valid) in four time zones gave no difference. The
tester's reproduction on real processes passes now.
