# C2: the client reported a refusal while another attempt could apply

**Found by.** An independent tester of the clients (a model), on 0.2.0.

**Symptom.** A registry failed the lookup of a hedge. `job run` exited with 1, and the first attempt applied 3 s later, in Java over the client's next
write.

**Cause.** The client took every 4xx but 401 as the answer of all attempts. That holds only for a refusal that the leader recorded under the key. The
tester's default case passed once a registry's failure became a 503; a 404 is still a 400.

**Fix.** A server sends `Tiller-Final: true` if its state has a refusal under the key. After any other 4xx the client starts no attempt and waits for
those in flight. The call succeeds if one of them does, and is `unknown` if one may have applied. The status alone could not decide: a server without
a secrets key answers 409 by itself.

**Tests.** `DispatcherTest.refusalByOneServerWaitsForTheOtherAttempt` and its neighbours,
`RepeatedWriteApiTest.onlyARefusalThatTheClusterRecordedIsFinal`.

**Cost.** An invalid write with an attempt on a paused server ends as `unknown` once that attempt is given up. The same holds for every refusal by a
server of 0.2.0, which sends no such header.
