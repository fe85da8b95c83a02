# Dependencies, children and history

## Problems

| Input | Result at `0d94a6b` | Cause |
|---|---|---|
| Two templates share a schedule, and the first upstream run outlasts the second | The first dependent followed the second run | A template remembered only its last child |
| A child is dispatched out of turn and ends while the scheduled one runs | `overlap: skip` launched beside it | The same |
| A schedule depends on a one-off job | It stopped for good after 24 hours | Only a waiting job, not a template, kept its dependency from collection |
| `job revert` to a version with other dependencies | A cycle | Only a submission was checked |
| A chain of 10,000 jobs | Other jobs waited 4.3 s | Each submission walked the whole chain |

## Decision

Four of the five ask "which jobs refer to this one?". The state now has a derived index, `JobLinks`, that apply updates
when a job's record or versions change. An index in the leader's memory was the alternative. A new leader would have
had to visit every job before it could answer, and to walk whole chains until then.

- **The run of its own time.** A dependent computes the name of the upstream child from its scheduled time, and records
  its choice in its own record. Later launches do not replace the choice, and the chosen child is not collected.
  Keeping a list of children in the template was rejected: a dispatch would rewrite a record that grows with them.
- **Cycles.** Only added dependencies can close a cycle. The check searches up and down in turn and stops when one side
  ends, so appending to a chain costs one step. Joining two chains costs the shorter one, and more than 10,000 links on
  both sides are refused. A topological rank in each record was rejected because a job may name a dependency that
  does not exist yet, and its arrival would renumber every descendant. A test compares 1,500 random changes with a full search.

The scrubber does not check this index. It is rebuilt whenever a snapshot is loaded, and no task is stopped because of it.

## History and the count

Five scalings pushed the previous release out of the six versions. Making a scaling no version would have broken
compare-and-set on the version. The history now also keeps the newest version of each of the last six revisions, which
shares its content with the others.

A submission without `count` keeps the count of a job that is not stopped. The leader fills it in, not the server that
takes the request, so a concurrent scaling is not lost. An explicit `job revert` still restores the version's count,
because the user named that version; an automatic revert already kept a later scaling.
