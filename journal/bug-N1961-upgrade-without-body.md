# N1961: a write with an h2c upgrade and `Expect: 100-continue` was applied without its body

**Found by** an independent tester (a model), with `curl --http2 -T -` on a loopback server. A dispatch lost `DRY_RUN`, and a namespace its quota.

**Cause.** Vert.x answers such a request with 101 and no 100. The client then begins HTTP/2, whose preface ends the request's chunks, and an empty body counts as `{}`.

**Fix.** A request with `Expect` announces content, so it gets 400 if its body is empty. Vert.x has no option that ignores the upgrade but keeps HTTP/2 with prior knowledge, which the client needs.
Refusing the two headers together failed: Vert.x removes `Upgrade` before the handler.

**Limit.** With a `Content-Length`, such a request still fails without an effect, by a reset or the body's timeout.

**Test.** `HttpFramingTest.writeThatUpgradesWhileItAwaitsContinueIsRefused`.
