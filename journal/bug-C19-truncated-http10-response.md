# C19: over HTTP/1.0 a truncated response looked complete

**Found by.** An independent tester of the clients (a model).

**Symptom.** Behind nginx with its defaults, `curl --fail` exited with 0 after 8.4 of 38.7 MB of a backup whose server stopped.

**Cause.** HTTP/1.0 has no chunks, so the close of the connection ended a streamed body.

**Fix.** For HTTP/1.0 the server encodes the body twice from the same state, first only to count it, and sends `Content-Length`. Buffering would break
the bound on memory, and a TCP reset need not survive a proxy.

**Tests.** `HttpFramingTest.streamedHttp10ResponseHasAContentLength`.

**Cost.** Large reads over HTTP/1.0 are encoded twice.
