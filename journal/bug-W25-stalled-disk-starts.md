# W25: a worker with a stalled disk took tasks that neither started nor stopped

**Found by** an independent tester of the workers (a model). A slot was `starting`, and then `stopping` 45 s after a drain's deadline.

**Cause.** A task's end waited for its setup and its cleanup, and nothing noticed the stall.

**Fix.** A stop or a timeout of 60 s abandons the setup, which cannot start a command by itself. The end waits at most 10 s for the cleanup,
and 15 s for the last output. A disk that completes no write for 10 s causes `disk_pressure`. The agent now registers that without attaching
to the supervisor again, which could wait for the disk.

**Test.** `StalledDiskTest.workerEndsStoppedTasksAndRegistersDiskPressure` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** The agent updates one timestamp each second.
