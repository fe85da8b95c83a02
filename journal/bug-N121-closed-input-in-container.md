# N121: in a container, an exec command that closed its input got SIGPIPE

**Found by** an independent tester of the workers (a model). `read header; exec </dev/null; sleep 2` ended at once with 141.

**Cause.** runc copies the input through a pipe of its own. Its write raised SIGPIPE, which it passes to the command like any other signal.

**Fix.** Before the first input, the supervisor opens a further reading end of that pipe. Unread input then waits, as it does without an image.

**Test.** `ContainerTest.execCommandThatClosesItsInputGetsNoSignal` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** A descriptor, and 20 ms before the first input.
