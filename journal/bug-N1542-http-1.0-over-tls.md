# N1542: the TLS port answered HTTP/1.0 with an empty 501

**Found by** putting nginx in front of the web UI, with nothing but `proxy_pass`. Every request failed, and neither side logged why.
nginx 1.22 sends HTTP/1.0 to an upstream by default, and so does HAProxy's `option httpchk`, so a load balancer's check of `/health/ready` failed too.

**Cause.** With ALPN on, Vert.x serves only the versions in its ALPN list, which by default are HTTP/2 and HTTP/1.1. A plain port also serves HTTP/1.0,
and every test of that version, and of a proxy, used a plain port on loopback.

**Fix.** The list includes HTTP/1.0.

**Test.** `ApiSecurityTest.tlsPortServesEachHttpVersion` failed for HTTP/1.0 without the fix. It also checks that ALPN still selects HTTP/2.
