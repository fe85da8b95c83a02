# N1540: a logout's audit record had no subject

`tiller audit` showed a logout as `revoke_token` of nothing. A record's subject defaults to the name in the request's path, and `DELETE /v1/token` has none.

**Fix.** The endpoint names the token as the subject, and the action `logout`, to match the record `login`.

**Test.** `LoginApiTest.auditLogNamesTheTokenOfALoginAndItsLogout` failed without the fix.
