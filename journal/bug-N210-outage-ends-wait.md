# N210: an outage ended job run --wait like a failed job

**Found by** an independent tester of the scheduler (a model), as a lead from the code. With two of three servers paused for 20 s, the
command exited with 1.

**Cause.** Any read that failed after its retries ended the command.

**Fix.** If no server answers, or the answer is 429, 502, 503 or 504, the command says so once and keeps polling. Any other error still ends
it.

**Test.** `MockApiTest.changeIsFollowedThroughAnOutageButNotARefusal` failed without the fix.

**Cost.** A command that follows a change waits for as long as the cluster is down. A script that needs a limit can use `timeout`.
