# The main job beside a full audit log

**Question.** Does the wave at full size, in several namespaces, run without a violation while the audit log evicts throughout, and through restarts of all servers?
Version 0.4.0 stopped there ([N1605](bug-N1605-full-audit-log.md)). The replayer's history of such a run and five servers do not fit one machine beside other work, so it runs on separate machines.
