# A task's own variables in its templates

**Problem.** Many programs read their port or advertised address only from a file. Servers render a template once for all tasks of a job, so such a file needed a wrapper script,
and a Nomad file with `{{ env "NOMAD_PORT_http" }}` or `NOMAD_IP_http` in a template could not be imported.

| Option | Verdict |
|---|---|
| The server renders for each task, as for an identity | A job of 1,000 tasks renders and sends 1,000 files in place of one, and the server does not know the task's directory |
| The worker expands `${NAME}` in the rendered text | A secret, or another team's exported tag, that contains `${DB_PASSWORD}` would be expanded. Scripts would need escapes |
| The worker renders the whole template | It would need every listed address and a second renderer |
| **The server leaves a placeholder, and the worker inserts the value** | Chosen. One rendering still serves the job, and changes of a file are still compared before the insertion |

The placeholder is the one that env files already use for secrets. It contains NUL, which no submitted text may contain, so no value can imitate it. In an env file the same code quotes the value.
A stored flag marks the files that have placeholders. It gives the job the capability `task_configuration`, so no server or worker of 0.3.0 gets one, and other files are not scanned.

A name is checked at the submission, because an empty value in a configuration file is hard to trace. A variable cannot be a section: the server, which evaluates sections, has no value for it.
The variables of env files are not available, since those files may themselves read variables.

This deleted two workarounds of the importer: fixed ports inside containers, and the moving of lines from env files to `env`. No speed was measured; a job without such a tag pays one test of a flag for each file.
