# N725: `namespace put --weight 5` removed the namespace's quotas

**Cause.** The command sent a `PUT`, which replaces every limit. That was documented, but nobody expects it of a flag.

**Options.** The CLI could read the limits and write them back. Two administrators who change different limits at once would then lose one change, and a
namespace has no version for a compare-and-set. So the leader merges: `PATCH` sends the same command with the set of limits to retain. `PUT` still replaces.

**Cost.** `namespace put` gets 409 until every server has this version, because an older leader would ignore that set and remove the quotas.

**Test.** `TeamCommandsTest.namespacePutChangesOnlyTheGivenLimits`.
