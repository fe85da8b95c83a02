# N194: a byte-order mark became part of a secret, and UTF-16 files gave cryptic errors

**Found by.** A check of the files that users write, in ten forms each (by a model). About 240 variants of the example jobs showed no misread.

**Symptom.** `tiller secret put NAME < file` stored the mark of a one-line file as the value's first character. A token file, join token or `server.yaml` in UTF-16, as PowerShell writes them, failed with "Input length = 1" or a Java exception's name.

**Cause.** Only job files were decoded by their mark.

**Fix.** `TextFiles` reads tokens, join tokens, the secrets key and `server.yaml` as job files are read, and its errors name the file. A one-line secret loses its mark with its line ending; `--file` still stores every byte.

**Test.** `UserFilesTest`.

**Cost.** None.
