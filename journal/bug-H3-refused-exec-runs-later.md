# H3: a `task exec` that was refused ran later

**Found by.** An independent tester who checked recorded histories (a model), on 0.2.0.

**Symptom.** An exec got 502 "task 2 is not running" with the outcome `refused`. Its command ran 5 s later, when a paused server resumed.

**Cause.** A server without a connection to the worker sends the start through all its peers, and took the first answer as final. The tester's
reproduction passed once just before this fix, although it still got `refused` in all six tries.

**Fix.** An error of an exec request is final only once every peer has answered; otherwise the outcome is `unknown`. A server that has just resumed,
or is out of service, relays no start for a peer.

**Tests.** `TaskLogRelayTest`.

**Cost.** Just after a peer pauses, an exec that the worker refuses takes 5 s and ends as `unknown`.
