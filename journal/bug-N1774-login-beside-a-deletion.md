# N1774: a login got a token for the next namespace of a deleted one's name

**Found by** a model, with a slow mock provider.

**Cause.** The server read the rules, waited for the provider, and then submitted the grant. The leader checked only that a provider of that name existed.

**Fix.** The command carries a hash of the provider that granted it, and the leader refuses it with 409 if that has changed. A namespace's deletion changes each provider that names it.
Checking only the token's namespaces would miss a rule or an issuer that was replaced meanwhile.

**Cost.** A login that overlaps a change of its provider must be repeated.

**Test.** `LoginApiTest.loginThatOverlapsTheDeletionOfItsNamespaceGetsNoToken`.
