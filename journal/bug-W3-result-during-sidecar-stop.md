# W3: exit code 0 was discarded while a sidecar stopped

**Found by** independent testers of the workers and, as S16, of the scheduler (models). A failing check, a drain, a preemption or the
timeout in that interval made successful work run up to three times.

**Cause.** The supervisor heard nothing until the sidecars had ended, and any earlier stop reason replaced the result.

**Fix.** A stop first asks whether the main program has exited or the task has failed; if so, that result stays. Checks and the timeout end
with the result, and the task is unhealthy meanwhile.

**Kept.** A task that exits with 0 *after* its stop signal is not `completed`. That is also how a program ends that abandons its work on
SIGTERM.

**Test.** `TaskEndTest.stopWhileASidecarEndsKeepsTheResultOfTheMainCommand` failed without the fix. Both testers' reproductions on real
processes pass, with all four triggers.

**Cost.** `timeout` no longer covers the sidecars' stop, which `stop_timeout` bounds.
