# N349: `task exec` killed its command when the reader of its output paused

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** After a pause of over a minute, the reader got 135,168 of 5,000,000 bytes, and exit status 137.

**Cause.** The only thread that polls the session blocked on standard output, and a worker kills a command after 60 s without a request.

**Fix.** While that thread writes, another sends empty input every 5 s, which changes no offset.

**Test.** `MockApiTest.execKeepsItsSessionAliveWhileItsOutputIsNotRead`. Its first version also passed without the fix, because a session's start has a `stdin_offset` too. The tester's reproduction passes.

**Cost.** One thread, and a request every 5 s during such a pause.
