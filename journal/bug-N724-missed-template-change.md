# N724: a template's change that a worker missed waited for the next one

**Found by** reading the documentation, which admitted it.

**Reproduction.** A file with `on_change: restart` lists `db` and `cache`. `db` has no task, and the servers have restarted since, so they lack its address. `cache` is scaled while the client's agent
restarts. The client kept its old file. A first answer without a missing address was always compared in full, so the bug needs one.

**Cause.** [N12](bug-N12-server-restart-restarts-jobs.md) made a worker ignore every difference in the first rendering of a server that lacks an address. [N38](bug-N38-missing-address-hides-secret.md) excepted secrets, by a digest.

**Fix.** That digest now covers each source. In a file that names several jobs, every list that is not in doubt has a hash of the fields that the template names, and a second one of its task ids where those are certain. The worker
compares the hashes that both its launch and the rendering have. They share N38's map, so an agent of 0.3.0 stores them for its successor.

| Not chosen | Why |
|---|---|
| A hash for each slot | It would also cover the other slots of the job whose address is missing, but a large job would add hundreds of KB to each delta. That doubt ends after 60 s if any slot is healthy, and the file is then compared in full |
| Testing whether the new text is a subsequence of the old | An inverted section, such as "no database", would restart the job, which is N12 again |
| A hash of all fields | A restart in place changes the task id, which most templates do not show |

**Test.** `MissedTemplateChangeTest` failed for a scaling and for a new task id, and checks two cases that must restart nothing. With real processes, a paused agent and a restarted server, 0.3.0 kept the old file, and the fix restarted the client. The simulator's job model now expects a server's restart of a job with such a file.

**Cost.** The restarted task gets the shorter list of `db`, as after any other change through that server. 32 bytes and a key for each list. The fields are those of the whole template, so while one address is missing, a change of another job's field that only a different section shows also restarts the job.
A task that started through a server of 0.3.0 has no such hashes, and behaves as before.
