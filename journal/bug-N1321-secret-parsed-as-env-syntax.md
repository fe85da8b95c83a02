# N1321: a secret in an env file was parsed as syntax (fixed)

**Found by** an independent tester (a model), on real processes, with the manual's `X={{secrets.s}}` in a template with `env: true`.

| The secret | Result |
|---|---|
| `pa #ss` | The task got `pa` |
| `l1`, a newline, `EVIL=1` | The task got `l1`, and a further variable |
| One with the enclosing quote | The task failed to start |

The manual advised `secrets` for such values, but whoever rotates a password does not read the job file, and two of the three results are silent.

**Cause.** The server inserted the secret, and the worker then parsed the text, with no way to tell the two apart.

| Option | Why not |
|---|---|
| Escape at the insertion | Neither a plain value nor one in single quotes has an escape |
| Fail the start if the secret would change | A correct password would stop the service |
| Send the variables beside the file | A new field of the protocol, and a file that disagrees with the variables |
| **Render placeholders, parse, insert the secrets, and quote each such value** | Chosen. Only the server changes |

Only the last was built. A placeholder outside a value is replaced as text, so one secret can still hold a whole env file. One in a comment is removed, since a key of several lines would end the comment.

**Limit.** Addresses and the fields of exported jobs are inserted as text, [which is safe](bug-U22-shared-limit-of-a-proxy-file.md).

**Tests.** `EnvTemplateTest` failed for 6 of its 7 secrets.
