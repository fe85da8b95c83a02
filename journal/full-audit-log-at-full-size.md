# The main job beside a full audit log

**Question.** Does the wave at full size, in several namespaces, run without a violation while the audit log evicts throughout, and through restarts of all servers?
Version 0.4.0 stopped there ([N1605](bug-N1605-audit-log-changes-in-place.md)). The replayer's history of such a run and five servers do not fit one machine beside other work, so it runs on separate machines.

**Method.** Commit 47750589. Five servers, a replayer and three fleet hosts, each with 8 vCPUs and 32 GiB, and round trips of 1.8 ms.
330,000 changes of jobs with long names, in two namespaces, first filled the log until its oldest records were gone. Those jobs were purged.
Then `mixed-wave --with hot-job --duration 1320` ran with 8,000 workers, in three more namespaces. From 830 s on, each server got SIGTERM and restarted, 25 s apart. At 1,121 s all five got SIGKILL, and started 1 s later.

| Result of one run | |
|---|---|
| Changes; placements | 2.8 million; 9.8 million |
| Violations; tasks never started; healthy tasks stopped; expired leases | 0; 0; 0; 0 |
| Repairs | None |
| The wave's own audit records at the end | Its oldest were evicted: none was left before the millionth record |
| A restarted server served after | 5.1 to 7.2 s. One needed 30 s after the SIGKILL, on a host that withheld CPU time |
| Start latency, p50 | 15 ms |
| After the SIGKILL of all | Starts waited up to 27 s, nearly all of it for their acknowledgement, and 2,445 requests failed in the run. The backlog lasted about 45 s |

So the answer is yes. The last row is the slow recovery that is known from 0.4.0. The run predates the later fixes of the state budget and of the replay.
