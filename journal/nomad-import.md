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
- **A template that reads its container's dynamic port gets a fixed `to`.** Templates are rendered for the whole job, and inside its own network the number is free.
- **Nothing is downloaded** to compute an artifact's checksum. An import would then contact every URL in a stranger's file.
