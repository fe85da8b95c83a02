# N340: a proxy's 502 failed a read

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** With nginx in front of each of three servers and one server stopped, 5 to 9 of 10 `job status` commands failed, and `events -f` exited.

**Cause.** The client took a proxy's 5xx for a server's failure only for writes. For a read, it took a 502 for that of logs and exec, which is final.

**Fix.** Any 5xx without a problem document avoids that address, and is retried on another.

**Test.** `DispatcherTest.readThatAProxyFailsIsRetriedOnAnotherServer`. The tester's reproduction passes.

**Cost.** If every proxy fails, a read ends at its timeout, not at once.
