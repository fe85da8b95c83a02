# I10: unfinished HTTP/2 requests exhausted the heap

**Found by.** An independent tester of inputs (a model).

**Symptom.** 430,000 requests without a token and without END_STREAM ended a server that had a heap of 1 GiB.

**Cause.** A stream that was answered before its request ended stayed open, outside every limit and timer.

**Fix.** After any such response the server resets the stream with NO_ERROR. The same load then passed 1,000,000 requests. curl 7.88 still prints the
401 or 413 for an upload of 12 MB.

**Tests.** `HttpFramingTest.http2StreamIsResetIfItsResponseEndsBeforeItsRequest`.
