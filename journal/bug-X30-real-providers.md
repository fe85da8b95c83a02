# X30 to X36: logins failed with real providers' documented behaviour

**Found by** a model that read the sources and manuals of Dex, Keycloak and Google, and showed each on a mock. The fixes were run on mocks too.

| Id | Cause | Fix |
|---|---|---|
| X30, X35 | The client's secret was always sent as Basic. Dex reads only the body of a device request, and some providers list only `client_secret_post` | A device request uses the body if that is listed, and then Basic if it is refused. The token request uses the body only if Basic is not listed, so that working clients stay as they are |
| X31 | The device flow had no PKCE | It has, if the provider lists S256 |
| X32 | Google writes `verification_url` | Both names are read |
| X33, X34 | The library's limit of two reads of the key set in 30 s was reported as an unknown key, with 403 | It gives 502, and lasts 1 s |
| X36 | `slow_down` was taken for `authorization_pending` | The result has `slow_down`, and the CLI adds 5 s |

**Test.** `OidcClientTest`.
