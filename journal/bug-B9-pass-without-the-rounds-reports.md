# B9: a partition's passes ran without its reports

**Found by** a model that read the code.

**Symptom and cause.** If a partition's reports exceeded its 96 KiB, they were rolled back and left to the leader's thread, but its passes still ran. An update then stopped a healthy task, although a report of the same round had made another slot unavailable.

**Fix.** The passes of such a partition run on the leader's thread too, after the reports. That costs their parallelism in that round.

**Test.** `PartitionedRoundsTest.passAwaitsTheReportsThatItsPartitionCouldNotRecord` had one healthy task of three before, with `max_parallel: 1`.

**Swallowed exceptions.** A partition repeats any step that throws, which would hide a race between partitions. `failedPartitionSteps` now counts those that are neither a request for the leader's thread nor a limit of work.
`PartitionedRoundsTest` requires 0. So does the simulator, also of failed joins, for the servers that run at the end of a seed without injected damage.
