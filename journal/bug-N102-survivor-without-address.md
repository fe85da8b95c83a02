# N102: `--survivors` refused a server that this survivor had never heard of

**Found by.** An independent tester of consensus and storage (a model), before the release of 0.3.0.

**How it showed.** Server 1 was down while server 4 was added. `--survivors 1,4` succeeded on server 4, and failed on server 1.

**Cause.** The command took addresses only from the local log and configuration.

**Fix.** It stores such a survivor by its id alone, and says so. The address comes with that survivor's first query, as its incarnation
already did. Two survivors of which neither knows the other still need an entry in `server.yaml`; their status names the missing one.

**Test.** `ServerLifecycleTest.recoveryFindsASurvivorThatWasAddedWhileThisServerWasDown`.

**Cost.** A mistyped id is no longer refused. The server waits for it, until the command is run again with the right list.
