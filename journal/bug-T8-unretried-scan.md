# T8: a test of large lists once got no items

**Found by** a run of the server's tests on a machine with a load above 70.

**Symptom.** In `JobApiTest.copiedListEqualsTheDecodedList`, a plain HTTP request for a large list got a body without `items`. The test did not keep the status.

**Cause, by reading.** It follows three scans of the same list, and the [budget for scans](../docs/api.md#limits) may answer 429. The Java client repeats such a request; the test did not.

**Fix.** The test repeats the request after a 429, and shows the body of any other status than 200. The failure was not reproduced.

**Cost.** None; the product is unchanged.
