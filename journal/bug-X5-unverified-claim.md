# X5: an unverified address got a rule's role

**Found by** a model, with a mock provider. A rule on `/email` matched although `email_verified` was false; one on `email` did not.

**Cause.** The check compared the rule's name with `email`, and the flag with `false`.

**Fix.** Every claim is read through one walk, which treats a property as absent if it has a `_verified` sibling that is not `true`. That also covers `username_claim`, nested addresses and `phone_number`.
A JWT without the flag still matches, since several providers never send it.

**Test.** `LoginApiTest.unverifiedAddressMatchesNoPointer`.
