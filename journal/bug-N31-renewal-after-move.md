# N31: after the servers had moved, a worker never renewed its certificate

**Found by** an independent tester of the workers' fixes (a model). Every request went to the removed server.

**Cause.** The fix of [O4](bug-O4-forgotten-servers.md) never passed the opened file to the certificate client, and no test covered that.

**Fix.** `TillerWorker` passes it.

**Test.** `MovedServersTest`, which failed without the fix.

**Cost.** None.
