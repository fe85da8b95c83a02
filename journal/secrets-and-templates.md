# Secrets and templates

## Problem

A database password had to go in `env`, and so into the log, every snapshot and every backup. A proxy had to poll the
discovery API with a token of its own.

## Where values are encrypted

The server that takes the request encrypts, so the leader, apply and digests handle only ciphertext and need no key.

| Cipher | Judgement |
|---|---|
| AES-GCM with a random nonce (JDK) | Storing the same value again looks like a change, so a pipeline that stores its secrets at each deploy would restart every job that has them in a template. |
| AES-GCM with a nonce derived from the value | Deterministic, but a construction of our own. |
| **AES-SIV, from Tink** | Chosen. Deterministic by design, with the name as associated data. It reveals only that one secret has a value that it had before. |

All secrets share one key, and the leader refuses a ciphertext under another. Otherwise one server with a wrong key file
would store values that only its own workers could get.

## How they reach a worker

| Option | Judgement |
|---|---|
| In the launch, rendered by the gateway | No further round trip. But a template's cost would fall on the thread that sends every assignment and grant, and a change would need a new assignment version, which only the log gives. |
| The worker renders, from subscriptions to jobs | 8,000 proxies would each render the same file, and a worker would get every secret's value even if its template used none of it at present. |
| **The worker asks, and a thread of its own answers** | Chosen. A task with inputs starts one round trip later; other tasks pay nothing. |

Templates have no per-task values, so a server renders once for each revision of a job, however many tasks share it. It
polls its own state every 100 ms and compares records by identity. A push from apply would be quicker, but would add work to
every entry for a feature that most jobs do not use. Before each send it checks that the task is still live on that worker.

JMustache was chosen because it has a visitor, which gives every name in a template before it runs, and because its
collector can be limited to maps and lists. Its default collector calls methods by reflection, and is not used.
Nested sections can take quadratic time with no output, so the collector counts steps.

## Restart on a change

All tasks of a job see a change within the same 100 ms. If each worker restarted its own task, as Nomad's clients do after
a random delay, a service would lose all replicas at once. So the worker only reports that its task is stale, and its server asks for
a rolling restart with the job's version as a precondition, which makes the requests of several servers one. The file is
left as it was, so an agent that restarts finds the same difference.

That made a relative of an earlier fault visible: six restarts pushed the previous release out of the history. A restart no longer counts as a release.

Later entries bound [the memory of rendered inputs](rendered-inputs.md), and decide [which addresses are listed](listed-addresses.md).
