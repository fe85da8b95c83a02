# N730: the Java client failed on an unknown enum value

The client ignored unknown fields, but one job with a new status made a whole list unreadable. `ApiEnumsTest` failed for each of the 12 enums.

Each enum of the model now ends with `UNRECOGNIZED`, as protobuf's do, and Jackson reads any unknown value of a response as that. The test finds the
enums on the class path, so a new one cannot omit it. `Problem.Outcome` is exempt: a problem that cannot be decoded is already handled by its HTTP status.

| Option | Why not |
|---|---|
| Read it as null | The fields are not nullable, so the failure would move to each caller's `switch` |
| Strings, or a class that keeps the text | It changes the type of every status for every user of the library. The price of the constant: the CLI prints `unrecognized`, also with `--json` |

The constant must not become valid input. Turning Jackson's feature off is not enough, because the word "unrecognized" then matches by name.
`ApiEnums` rejects it in bodies and job files, and omits it from query parameters, options, error messages and the OpenAPI document.
The benchmark's search drew from `Overlap.values()`, and would have submitted it; it now draws from the known constants, so its seeds are unchanged.

A command that waits keeps waiting through an unrecognized status of the job or its rollout, and says so. Success or failure would both be guesses.
