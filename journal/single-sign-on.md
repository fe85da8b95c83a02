# Single sign-on, and narrower permissions

**Problem.** Thirty teams shared static tokens that an admin had to create, and a backup or a drain needed `admin`.

## What a request presents

| Option | Why not |
|---|---|
| The provider's JWT, on every request | Each request of a wave would verify a signature, nothing could be revoked, and an outage of the provider's keys would stop deployments |
| A JWT that Tiller signs | No log entry for a login, but no logout either, and a second way through authentication |
| **An ordinary token with an expiry** | Chosen. The path of a request is unchanged, and so are revocation, flows and the audit log |

None but the last was built. A login costs one entry, and a scan of at most 10,000 tokens. So that logins cannot use up that limit, one subject has at most 256, and all of them 9,000.

## Who talks to the provider

The servers do, and keep no state of a login: the client holds the verifier and the nonce, and returns them with the code. So any server can finish a login that another began.
If the browser redeemed the code itself, the provider would need CORS, the page's content security policy would need the provider's host, and a client secret would be public.

A code is valid once, but the Java client repeats a slow read on a second server. The login's requests therefore declare a long server time.

## One role

"Read everywhere, and deploy in my own namespace" is two roles. Redaction and every list filter assume one for each token, so a login takes the highest, and `--role` selects another.
Namespaces are merged only from rules that have at least the chosen rule's permissions. Otherwise `exec` in one namespace and plain `read` in another would give `exec` in both.

## Permissions

They add to a role. A role without reads was considered for "a token that can only scale", but `job scale` follows its change and `worker drain` its drain, so each permission would have needed its own list of reads.
