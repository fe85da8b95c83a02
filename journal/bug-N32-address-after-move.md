# N32: an agent did not start once its former servers' names were deleted

**Found by** an independent tester of the workers' fixes (a model). The fix of [O4](bug-O4-forgotten-servers.md) had left this as a limit.

**Cause.** The worker detects its own address from the route to one of its `--servers`.

**Fix.** If none of those resolves, it uses the stored servers. Using both lists always would change the address of a worker whose `--servers` is `localhost`.

**Test.** `MovedServersTest`, which failed without the fix.

**Cost.** None.
