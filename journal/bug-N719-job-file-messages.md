# N719: terminal escapes in `job plan`, YAML errors "on line 0", and `x-` fields

**Escapes.** The report said that `job plan` prints escape codes raw. With ESC in the command, variables, a file's path and a constraint, the text form escaped every one.
Two kinds did reach the terminal: C1 controls, such as U+009B, in `--json`, because JSON requires only C0 to be escaped; and bidirectional overrides in both forms,
which can make a diff read differently from what it changes. One pattern now covers the text and the JSON of every command.

**Line 0.** The scanner gives "while scanning for the next token" no position, and 0 stood for none. That context is omitted. A raw control character had no line at all, and now has one.

**`x-` fields** are dropped by the file reader, so the API stays strict. The node is copied first, because an alias may share it.

**Tests.** `TeamCommandsTest.planEscapesWhatControlsATerminal`, `JobFileReaderTest`.
