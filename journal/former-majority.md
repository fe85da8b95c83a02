# A former majority

## Problem

Five servers were stopped, `cluster recover --survivors 4,5` was run, and servers 1 to 3 were started with their old data. All
five reached each other, yet server 1 acknowledged writes: a server stops for a fork only on the word of a majority, and three
were the majority. A restarted agent had forgotten its history, followed them, and ran a slot twice.

## Options

| Option | Verdict |
|---|---|
| Stop on any later epoch's word | One mistaken command stops a healthy cluster (P5) |
| Store that a later epoch was seen | Also covers survivors that fail later, but a mistake then outlives the mistaken server on every disk |
| A new probe message | Survivors of 0.2.0 would answer only with a fork notice, which does not say whether their epoch has begun |
| **Ask at each start with a recovery query that has no epoch** | Chosen. Version 0.2.0 answers it from any epoch, with its memberships |

A recovery query makes a leader discard the sender's acknowledgements if its boot id is new, which would cost each restart a round
of replication. The probe uses boot id 0, the leader's initial value.

The first rule was "a later epoch that has *committed* an entry". A survivor that has restarted without a quorum does not
know its commit index, so the second was "has *logged* one". That was wrong too. It takes an answer from every survivor, 3 s without a
former leader, and an election. If all five servers started together, 1 to 3 elected after 1 s, and the survivors exited as forks.

Now a survivor answers from its first moment, with the list of survivors, and that counts. The exception is an epoch that cannot
begin, because a listed survivor runs in the former epoch: that is a recovery that was run on too few servers. The price is that
`--survivors 5` by mistake, followed by a start of all five, stops the other four; no server can tell that from an intended recovery.
Running servers and their rolling restart are unaffected, because a leader ends the probe.

An answer after the timeout of 1 s still counts until the server has a leader, because
the first TLS handshakes of a cold process can be slow.

## The model

`RecoveryModel` packs terms, votes and logs of one epoch, and checks safety only. The probe changes none of those, but its main risk is
a deadlock. So `EpochProbeModel` is a second model in the same form, which also searches backwards from the serving states. It has
16 to 4,096 states in each of twelve configurations. Each of its nine rules is necessary; for example:

| Rule omitted | Counterexample, with five voters |
|---|---|
| A superseded server grants no vote | One server that reaches no survivor is elected by two that do |
| A superseded server does not campaign | It is elected by two that reach no survivor |
| A leader ends the probe | A rolling restart beside a mistaken server never finishes |
| `--keep-epoch` ends with the first leader | It disarms the probe at a later, intended recovery |

It also shows three limits, which are tests too:

- A former leader that was never stopped regains its quorum, because starting servers follow it. A rolling restart looks exactly the same.
- After a mistake on one of three servers, or two of five, the first restart of the leader deadlocks.
- After a mistake on one of five, so do two overlapping restarts that include the leader.

`--keep-epoch`, or stopping the mistaken server and restarting the others, ends either deadlock.

**Cost**, in the virtual time of `EpochProbeTest`: five restarted servers elect a leader within 400 ms; three of five need 1.0 to 1.1 s.
A server that joins a running leader does not wait.

With real processes and survivors of version 0.2.0, servers 1 to 3 refused a write with 503 and named server 4.

## The worker's history

The agent stores its position with each assignment and each new term, but not with each grant. A thread of its own writes the file,
because a sync on the agent's loop would let a stalled disk end leases. A crash between the first message of a new epoch and that
write leaves the worker like one that never reached the survivors. The file names the cluster's CA; otherwise a worker that joins a
new cluster, whose generation is lower, would refuse it for ever.
