# T1: a fixture test failed one day after the fixture was recorded

**Found by** an independent tester of the test suite (a model). `DataDirectoryFixtureTest` failed in 5 of 5 runs at 3d02ebf.

**Cause.** The test opened the files of 0.1.0 with the machine's clock. Finished jobs are deleted after 24 hours, so the
server rightly deleted jobs that the test expected.

**Fix.** `TestCluster` starts the servers' wall clocks at a given instant. `DataDirectoryFixtureTest` and
`ClusterFixtureTest` pass the time of their recording. The fixtures and the assertions are unchanged.

**Test.** Every `*FixtureTest` passes with the machine's clock 2 and 400 days ahead (`faketime`).

**Cost.** None.
