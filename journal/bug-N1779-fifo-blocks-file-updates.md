# N1779: one job's FIFOs stopped all file updates on its worker

**Found by** an independent tester (a model), on real processes.

**How it showed.** Four tasks replaced a template's directory with a FIFO. No task of any namespace on that worker got another secret or JWT.

**Cause.** `SecureDirectoryStream` opens a directory without `O_DIRECTORY`, so each of the four shared threads waited for a writer.

**Fix.** The directories are opened with `O_PATH` and `O_NOFOLLOW`, which opens no content.

I read every other call with which the supervisor or the agent opens a file. They concern directories that no task can write, files of an image whose type is checked first, or `/proc`.
A file at an absolute path is opened with `O_NONBLOCK`, and cannot be replaced. Only the unpacker opens files in volumes, and it blocks only the jobs that unpack there.

**Test.** `TaskFilesTest.replacementDoesNotWaitForAFifoInPlaceOfItsDirectory` timed out without the fix. The tester's script passes.

**Cost.** None.
