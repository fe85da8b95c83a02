# The entry interval, and the release runs on separate machines

**Questions.** One machine is saturated by these loads, so only separate machines can answer them.

1. Do a longer entry interval, fewer partition threads or larger rounds raise the saturation rate of five 8-vCPU servers, without a worse median at low load? Why is a change of `target-wave` so much slower than one of `mixed-wave`?
2. How does the release compare with 0.3.0, at saturation and with the leader's power loss?
3. Why did healthy tasks stop in one run with repeated power losses and in one of `large-fleet`, and why did one `target-wave` report `budget_exceeded`?
