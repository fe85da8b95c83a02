# N12: a rolling restart of the servers restarted jobs with templates

**Found by.** Two independent testers (models), on the work for 0.3.0.

**Symptom.** Two jobs that list each other with `{{task_id}}` were restarted. So was the client of a database without a task, with an empty list.

**Cause.** Retained addresses and earlier task ids exist only in one server's memory. Another server rendered other text from the same state, and the
worker took that as a change.

**Fix.** A server says where its rendering may differ from another's: the offsets of those ids, and whether it lacks a slot's last address. A worker
compares files without the ids. If the server lacks an address, the worker counts only the changes after that server's first rendering.

**Not chosen.** Recording the addresses in the state would enlarge every slot. A flag in the file's own message would make workers of 0.2.0 see every
file as changed.

**Tests.** `InputTableTest.anotherIdOfTheSameSlotMakesNoTaskStale` and `serverThatLacksAnAddressMakesATaskStaleOnlyByALaterChange`; two cases in
`AddressRetentionTest`.

**Workers of 0.2.0** ignored both hints. Version 0.3.0 therefore omitted a file that lacked an address for their running tasks, but such a worker still
restarted jobs in a cycle whose files have `{{task_id}}`: it reports only that its file differs. Servers [now refuse these workers](old-programs.md), which closed the bug.

**What remains.** A task that starts through a server that lacks an address gets the shorter list.
