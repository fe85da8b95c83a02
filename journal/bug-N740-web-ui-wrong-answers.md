# N740, N741: wrong and unreadable answers of the web UI

Each item has a test in `WebUiTest` that failed in Chromium before its fix.

## N740

| Seen before the fix | Cause | Fix |
|---|---|---|
| Line 2 of a script with `printf 'a\nb\n'` was numbered 4 | One function split both text and JSON lists, at newlines and at the escape `\n` | The field's type in the definition selects the split. A list is split only at real escapes |
| Stop said "and of its children", and the child stayed `blocked` | The question tested for children, the request for `type == batch` | One condition for both |
| "No quorum" while 2 of 3 servers served | `linearizable: false` was read as a fact about the cluster | "No quorum" only if the server reaches neither a majority of the voters nor a serving peer. Otherwise its own reason, and the servers that serve |
| "of 104" for 140 lost tasks | The total counts retained records | "of 104 retained", under a caption that says what is kept |
| Revert started a stopped job | The dialog did not say so | It does, and also that a batch job's finished tasks may run again |
| "Tasks 1" for a worker that listed 2 | A slot holds a stopping task beside its successor, and the API counted slots | The worker's and the cluster's `task_count`, the sort by tasks and `tiller_tasks` count the entries of the worker's task index |
| A refused save showed nothing | The error went into a dialog that had been removed | The dialog opens again, also on another page, with the focus on Close |

### Options

- **Telling a list from a text.** Parsing the value as JSON is wrong for a variable or file that holds a JSON list, and the
  field's last name is wrong for `env.command`. The test has the first case. The definitions were already in the response.
- **The true number of lost tasks** is stored nowhere. It needs a counter in the worker's record, a feature level, and a write
  of that record for each expiry beyond the 100th. It was not built: the list would still be incomplete, and ordinary stops are
  forgotten too. A notice only from 100 tasks on would miss a token that sees some namespaces. So the page never shows "140".
- **Counting tasks.** A counter in `WorkerState` would be updated by every placement and report. Summing the leaves of the index
  costs only the readers, at one addition for each leaf. Its time was not measured.
- **Refusing to close a dialog during a save** would hold the user for up to 10 s, and the Back button removes it anyway.
- **`leader_id` as the sign of a quorum** was not used, because it is also absent during an ordinary election.

### What the tests simulate

A server catches up too quickly for a browser test, so the test rewrites the response of `/v1/cluster`. Three real servers gave
that same response after a restart and after a pause of one of them, each behind 150 writes: `linearizable: false`, a leader, two
serving peers and "catching up with the log". The total of 104 and the detail of a starting task are also rewritten responses.

## N741

| Item | Change |
|---|---|
| "Stop reason" of a starting task | "Detail" unless the task has a stop reason |
| Truncated names, also on a phone | Names wrap. The list of jobs has a column "Submitted" |
| A stop was a blank row of the history | "Stops the job" while the job is stopped. The API does not mark stops, so an older one reads "A stop, or a submission of the same definition". Alternating stops and starts would be wrong for a retried rollout |
| No Restart for a batch job | Every job that is neither stopped nor a template has it |
| "If-Match failed" | Status 412 has its own text |
| A busy log moved, and showed colour codes | Trimming the start moved the text, so a stream is not read while it is scrolled up. Control sequences are removed, also across two chunks |
| An empty page beyond the last | The list returns to the previous page |
| A hung server's page was blank for 10 s | "Loading…" after 0.5 s. The banner now also counts from the page's creation; before the first response it compared with `NaN` |

## N730

HAProxy's `option httpchk` sends `OPTIONS`, which got 405. The router treats it as `GET` below `/health/` only, so that no
other read gains a method. `QuorumLossApiTest.healthChecksAnswerOptionsLikeGet` failed with 405 first.

## N880

`tiller cluster status` had the same cause as the page: it printed "Quorum: NO" above a row of a serving peer. It now applies the
page's rule, and otherwise prints "unconfirmed" and the servers that serve.
`MockApiTest.quorumOfAServerThatIsCatchingUpDependsOnItsPeers` reproduced it with the response described above.
On three real servers of 0.3.0, with one follower paused and then throttled, the old CLI asked that follower 20 times and printed "NO" 6 times. The new one, run beside it, printed "unconfirmed" 9 times of 12, and never "NO".

The first draft printed "yes" and exited with 0 if a peer serves. It was dropped without a measurement: the peer's state is the last one
heard, so just after a loss of the quorum that could be a wrong "yes". The exit status stays 1 unless the read was linearizable.

## Open

N881: the history names a stop only while the job is stopped, because the API does not mark stops. No fix was attempted.
`JobHistoryApiTest.stopDiffersFromASubmissionOfTheSameDefinition` is expected to fail, and prescribes no field's name.
