# Importing Nomad's job files

**Problem.** Of 30 public job files (model-labelled), 9 could be expressed. Even with the missing fields, nobody rewrites thousands of jobs by hand.

## The parser

| Option | Result |
|---|---|
| `hcl4j` | Corrupted 167 of 190 files in an earlier trial |
| Calling `nomad job run -output` | Exact, but needs Nomad, and its JSON has no lines of the HCL file |
| `rewrite-hcl`'s syntax tree | 15 MB of dependencies, among them JGit and a second Jackson. The tree has no line numbers |
| **`rewrite-hcl`'s ANTLR grammar alone** | Chosen: 760 kB, and each token has its line. The package is internal, so the version is pinned |

No library evaluates HCL, so the importer does. The grammar was written to reformat files, and is wrong in ways that matter only for values. Reading it, and comparing with Nomad 1.11.3's own evaluation, found these:

- Operators have no precedence, and nest to the right: `10 - 4 - 3` would be 9. Conditionals nest to the left.
- A heredoc ends at any text that *ends* with its delimiter.
- It has no `%{if}` or `%{for}`, and no `\u` escape.

The text is adjusted before lexing, without moving a line, and chains are associated again. Two sample files give the same jobs from their HCL as from Nomad's JSON of them, and a test keeps that.
One difference remains: Nomad did not remove the indentation of a `<<-` heredoc whose lines begin with `%{~`, and the importer does.

## Dropping nothing silently

A list of unsupported fields would miss whatever Nomad adds next. So each block records what the converters read, and everything else is reported. Only a listed construct is a harmless note.
Whether a construct is a note or makes the import incomplete is a judgement: it is a note if the tasks should still work.

## Choices

- **A container's files go to `/local` and `/secrets`**, not under `/task`, because configuration files refer to each other by those paths.
- **A script's `$NOMAD_X` is defined, not rewritten.** Rewriting would need to parse each script.
- **A template's `env` becomes [`{{env.NAME}}`](variables-in-templates.md).** At first a container's dynamic port got a fixed `to`, and lines of env files moved to `env`. That covered no process, and no address.
- **Nothing is downloaded** to compute an artifact's checksum. An import would then contact every URL in a stranger's file.

## Found by a test with new job files

Each of these was converted wrongly, without a finding. Recording what the converters read cannot detect them, because the construct was read.

| Bug | Symptom | Cause and fix |
|---|---|---|
| N1380 | A batch task with `attempts = 0` was retried without limit | The last task's `restart` won, here that of a `prestart` task that waits for a database. Only the group's and the main task's count now, and another is a note |
| N1381 | A group with `canary = 0` kept its job's canaries, and a `max_surge` | Each `update` block was applied only if its value was positive. The most specific value is now chosen first |
| N1382 | A sidecar's env file overrode the main task's variables | Tiller's env files apply to all commands. A variable whose values differ is now reported as not imported. Moving it to `env` would work for constants, but not for secrets |
| N1383 | A write to `${NOMAD_ALLOC_DIR}/data` failed with "Directory nonexistent" on a real worker | Nomad creates `alloc`, `local` and `secrets`. The importer now adds an empty `.keep` file to those that the job refers to. An init command with `mkdir` would need that program in the image |
| N1560 | A read-only Docker volume became a new, writable one, with only a note | Such a volume holds what something else wrote, so an empty one cannot work. It is reported as not imported, unless the group also writes it |
| N1561 | A host volume stayed read-only if its first task mounted it so and a second wrote to it | The first mount won. A writer now makes it writable, with a note |
| N1562 | A dispatch parameter in an env template reached the task as the text `${NAME}` | Only Tiller's own variables were moved to `env`. Templates now read variables |
| N1563 | `{{ with nomadService "api" }}URL=...{{ end }}` gave `URL=http://:` while the service had no task | The condition was dropped. It is now a section that holds for the first task. A condition on a parameter is reported |
| N1564 | A sidecar's script check ran in the main task | `check.task` was listed as harmless. Such a check is now reported as not imported |
