# N115: a template that could not be written held back the task's other files

**Found by** an independent tester of the workers (a model). A task had removed the directory of one template. After that template changed,
its other files got no update and no signal.

**Cause.** An update stopped at its first failed write, and that file stayed first in every retry.

**Fix.** Each file is written by itself. Only a failed one is retried, and only its signal waits for it.

**Test.** `FileUpdateTest.fileThatCannotBeWrittenDelaysNoOtherFileOrSignal` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** While a file fails, the task's other updates can wait for the next retry, up to 1 s.
