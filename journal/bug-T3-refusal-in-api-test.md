# T3: a test of the API got 503 from a cluster without an injected fault

**Found by** CI: `JobApiTest.invalidRequestGetsAProblemAndChangesNothing` got 503 for 404. The log did not have the body.

**Reproduction.** With the fixture printing every 503, one of three runs of the class failed on a machine that was busy with
other clusters, in another method. The body was "serverId=1 is not serving: a majority of the voters finds its network, disk
or processor slow". The first guess, a server that lags after the class's burst of 5,000 dispatches, did not show, but cannot be ruled out for CI's run.

**Cause.** The test was wrong. A server that lags by 150 ms, or is several times slower than its peers for 240 ms, leaves service by design,
and the API tells clients to repeat such a request. CI builds four modules side by side, so other processes can delay one
server that much. `ApiFixture` sent every request once, to server 1. Which of the three measurements was exceeded was not recorded.

**Options.**

| Option | Result |
|---|---|
| A slow server answers anyway, or holds requests until it is well | Clients would stay on it for up to 64 s, which is the delay that F1 forbids |
| Turn the detection off in tests | The tests would no longer run the shipped servers |
| The fixture follows the documented contract | Chosen |

**Fix.** While every server runs, `ApiFixture` repeats a request, on the same server, whose answer is 503 with
`outcome: refused`: for up to 90 s if the server is slow, and for up to 3 s if it lags or has missed its peers. Any other 503 reaches the test.

**A first version** accepted five reasons for 90 s. An independent tester (a model) judged it weaker than the old test, because a request that stalls a leader or a replica thread would pass. Those two reasons now fail.

**Test.** The API tests no longer show by accident that a healthy cluster refuses nothing.
`ConsistencyTest.healthyServersRefuseNothingDuringABurst` now checks that in simulated time, with 5,000 writes to one server and 5,000 reads.

**Cost.** None in the product.
