# K40: Pages contradicted each other, and procedures omitted steps

**Found.** By a review of the documents of version 0.2.0 (a model).

**Cause.** Features were documented on their own pages, and the pages that repeat a fact were not updated.

| Was | Now |
|---|---|
| The restore example failed once secrets existed, and said nothing of volumes' data | It passes `--secrets-key`, and says that the data is not in the backup |
| A key rotation left the old key in the cluster's directory, so `init-server` copied it | That copy is a step |
| The Prometheus URL listed only `default` | It has `namespace=*` |
| Nothing said where a mapped port listens | On every address |
| Two or four endpoints answered without a quorum, or none | The API's page lists them, and the others link to it |
| Every write had a key, or not those of the membership | The same, after [L9](bug-L9-expired-idempotency-key.md) |
| No peer could end a server, yet a fork exits | The guarantee names that exception |
| A worker's upgrade needed a restart, or also a drain | The procedure has both |
| The procedure for a lost directory did not work with two voters | It names the one that does |
| The guarantees and the performance page listed earlier versions' runs | They are in [the journal](earlier-runs.md) |

`remove-server` printed "is not a member" when its own repeated request found the server gone; that is [N36](bug-N36-repeated-removal.md). How long an outage tasks
survive is [L12](bug-L12-outage-shorter-than-lease.md).

**Test.** The key rotation with a later `init-server`, the Prometheus URL, two removals and the restore were followed once on real processes, and worked. No test reads the pages.

**Cost.** None; only documents changed.
