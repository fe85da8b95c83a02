# N728: a missing secret was not named

With `secrets: {KEY: absent}`, `job plan` printed nothing, and `job run` ended with "task 3 ended as START_FAILED with exit code 0,
and its slot keeps failing". The cause was only in earlier progress lines, of which there are at most three. Both tests in `TaskInputsTest` failed so.

| Cause | Fix |
|---|---|
| A plan did not look at secrets | One warning for each missing secret of a variable, a template or `registry_secret`. A read token can list the names of secrets, so this reveals nothing |
| The messages of a failed rollout, a crash loop and a faulty worker printed the exit code's default of 0 | They share the rule of a task's view, `Slots.hasExitCode` |
| The rollout's detail omitted the worker's text | The view appends it if there is no exit code, redacted as in the task |

Options that were not built:

- **Refusing the job.** A secret may be stored after its job, and the task then starts at its next attempt.
- **Storing the worker's text in the rollout's detail.** Events quote that detail to every reader, and the text can hold a job's values.
  So the event `rollout.failed` still names only the task.

`job run --detach` still says nothing about a missing secret.
