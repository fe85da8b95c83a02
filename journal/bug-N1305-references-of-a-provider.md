# N1305 and N1306: deletions ignored what a provider refers to

**Found by** deleting a namespace and a secret on a cluster that used a real Keycloak.

| Id | How it showed | Fix |
|---|---|---|
| N1305 | Deleting a namespace revoked its tokens, but the provider's rule stayed. The old team's next login would have had a later namespace of that name. | The deletion removes the namespace from the rules, as from the tokens. |
| N1306 | `secret delete` removed a provider's `client_secret` without a word, which ends all logins. | It is refused without `--force`, as for a job's secret. |

Refusing to delete a namespace that a rule names was the alternative for N1305. Tokens do not block a deletion, so rules do not either. A later `provider put` of the old file brings the rule back.

**Tests.** `LoginApiTest.deletedNamespaceLeavesTheRules` and `clientSecretIsDeletedOnlyByForce` failed without the fixes.
