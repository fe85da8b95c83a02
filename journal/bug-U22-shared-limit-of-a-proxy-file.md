# U22, U23: one team's exports could freeze the proxy's file; their text in env files

**Found by** a model that read the documents of 0.4.0. A rendered file has at most 1 MiB. Once one namespace's exports exceeded that, the proxy kept its last file, and every team's routes went stale.

| Option | Why not |
|---|---|
| Refuse the export | The size depends on the template and on the tasks, which change without a submission |
| A fixed share for each namespace | Shortens a single large team although the file has room |
| **Render again with a smaller share, only after an overflow** | Chosen |

**Fix.** Each attempt gives a namespace two thirds of the former share, down to 60 KB (`ExportShares`). Only namespaces above the share change: they lose tasks first, and jobs last.

**Cost.** An overflowing file takes up to eight renderings. A shortened job's listed tasks get all its requests, and nothing but the file shows that.

**Unchanged.** Any namespace can export to any other and claim a free host. An operator's allow list would be a new feature; `{{#routes.TAG}}` only filters.

**U23 is no bug.** Another namespace supplies only names and routes, whose characters are letters, digits and `. _ ~ - /`. None is syntax in an env file. Addresses come from workers, not from namespaces.

**Tests.** `ExportSharesTest`. The fix was not run on real processes.
