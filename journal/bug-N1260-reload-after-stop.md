# N1260: a template's signal revived a stopping task

**Found by** the first run of `IngressTest`. When the cluster shut down, HAProxy logged `Exiting Master process`, then `Reloading HAProxy` and `New worker forked`.

**Cause.** Its backends stopped at the same time, so its file changed, and the worker sent `on_change` after the stop signal. The task then accepted connections until `stop_timeout`.

**Fix.** Files are still replaced, but no signal follows the stop signal.

**Test.** `FileUpdateTest.taskGetsNoSignalAfterItsStopSignal` printed `reloaded` without the fix.
