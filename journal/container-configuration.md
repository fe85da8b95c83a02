# Configuring public images

Of 30 public Nomad job files, 21 needed a workaround or could not be expressed (model-labelled). The most frequent causes were arguments beside an entrypoint,
files at fixed paths, variables from templates, and limits that equal the reservation. The options below were reasoned from the code and from runc's
behaviour; only the chosen ones were built.

## One capability

Every new field, and every value that 0.3.0 would refuse or misread, implies the constraint `capability.task_configuration`. The feature gate tests for that
constraint. It cannot test the fields, because a large job's `env` and `files` are already packed into chunks when the gate sees the command.
The cost is a refusal that lists all the features instead of the one that the job uses.

## args

| Option | Verdict |
|---|---|
| A list of its own | It would need a place in the packed body, the chunker, the interner and two budgets |
| Append to `command` when parsing | `job status` would show another file than the user wrote, and the entrypoint case needs a flag anyway |
| **The tail of `command`, with `arg_count`** | All of those already handle `command` |

The search for shell scripts runs on the entrypoint and the arguments together. Otherwise `ENTRYPOINT ["sh", "-c"]` would turn a variable's value into code.

## References in env

A stored `${TILLER_PORT_HTTP}` reached its task as text, and must continue to. A flag on the task was the first idea. But the worker appends secrets to the same list, and a dispatch
adds its parameters, and neither may be expanded. So each variable has `has_references`. A value with only escaped references is stored unescaped and without the flag,
and the formatter escapes a literal. Reading an old job and submitting the result therefore gives the same spec, and replaces no task.
Submitting the original file again does expand it, which is the feature.

Expanding only `TILLER_*` would have changed fewer files, but `postgres://app:${PASSWORD}@db` and `/app/bin:${PATH}` are the common uses.
Variables resolve depth-first, so their order does not matter, and one budget of 2 MiB stops a chain that doubles at each step.

dash drops variables whose names have dots. The launch script already passed `OPTIND` through `env -S` under an alias, which keeps values out of process lists; all such names now go that way.

## Files at absolute paths

| Option | For | Against |
|---|---|---|
| Write into the overlay | A real file, and atomic updates | The supervisor, as root, would create files in directories that a running task controls. One copy for each container. Not possible inside a volume |
| A symbolic link in a layer, to a mounted directory | Atomic updates | The layer must copy each ancestor's owner and resolve the image's links. Not possible inside a volume. `O_NOFOLLOW` fails |
| Mount each new version over the old | Atomic | The mounts pile up, and each pins an old secret |
| **Bind the file, and rewrite it in place** | runc resolves the path inside the container. Works inside a volume | A reader without a signal can see a mixture |

The source lies where no task can replace it. The new tail is written first, so a full disk leaves the old content. The file is opened without blocking first, since its owner could otherwise hold
one of the four writer threads for 45 s with a lease.

An archive is unpacked into the work directory, and that directory is bound before any command runs. A single file cannot be bound before it exists, and binding it later would let
an earlier archive put a link there. So the cached download itself is bound, read-only.

## sub_path

Another task can change a host volume between a check and the mount. Binding `/proc/PID/fd/N` is the usual answer, but the source of a bind must be in the caller's mount namespace, and the mounts are made in a new one.
Instead each component is opened with `O_PATH`, the kernel is asked where it is, and after the mount its inode is compared with the checked one. No command has run by then.

Two further holes came from the supervisor being root: a `sub_path` could name a hidden path, or pass through a directory that the task may not search. Both are refused.

## Capabilities

The default that a worker allows is the set that containers already had. A container's user namespace does not own its network namespace, so `NET_ADMIN` has no effect; the docs list such cases.
Making it effective needs one user namespace for all of a task's containers and its network, which was not attempted.

## Limits

With only quotas, the CPU weights did not matter. A task that bursts must not take the reservation of another, so it gets a weight in proportion to its own. A capped task keeps
at least the kernel's default: it cannot exceed its reservation anyway, and the ordinary small task needs no further write at its start.
A task with `memory_limit` gets `oom_score_adj` 1000, so a machine that runs out of memory loses the tasks that overcommitted it first.

## What the new fields broke

`--var` promises that a value reaches the task as text. I missed that `env` had relied on never being expanded, and `ApplyTest` caught it; the CLI now escapes those values as it does arguments.
The same review found that it looked for a shell only within one list, so `command: [sh, -c]` with a script in `args` went unnoticed, and that a value with a newline could add variables to an env file. Both are now refused.
The CLI cannot know that an image's entrypoint is a shell.

Stored jobs were checked with real programs: a job that 0.3.0 stored with `${TILLER_PORT_HTTP} $${B}` printed the same text after the upgrade and a restart, and its exported definition planned no replacement.
