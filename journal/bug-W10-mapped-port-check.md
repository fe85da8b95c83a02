# W10: a mapped port's tcp check passed although nothing served

**Found by** an independent tester of the workers (a model). A version that listened on 127.0.0.1 was rolled out to every slot.

**Cause.** pasta accepts a connection before it tries the task, and the check then accepted a listener on any address.

**Fix.** Loopback listeners were excluded when 0.3.0 changed the task's network. A listener on `[::]` with `IPV6_V6ONLY` still passed, since
`/proc` does not show that option. The check now asks `ss`.

**Test.** `MappedPortCheckTest`, whose IPv6 case failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One run of `ss` for each dual-stack listener, and one for each check of an IPv6-only one.
