# N1404, U51, U53, N1487: seeds that failed through the simulator

**Found by** random seeds, which a model traced. The product is unchanged.

| Id, seed | Cause | Correction | Why it is as strict |
|---|---|---|---|
| N1404, 40315968 | A forced recovery discarded the term that had answered a write, and committed a deposed leader's timely decision of it. The checker still ended the attempt at that answer | The attempts of a lost write expire by age again. The trace shows the partition before the recovery | Every other answer still ends its attempt, and the 4 s still hold. `LatenessCheckerTest` has the three cases |
| U51, -40216186; N1487, 40127080 and 40151903 | A system task was updated just before a drain's deadline, in an entry that was sealed after it | `LogChecker` uses the time of the decision, from the new task. So does `AvailabilityChecker`, if the stop records it | The deadline is the same. The second change can only report more |
| U53, 40382524 | A corrupted mapped file and a corrupted record damaged two of four voters, so no majority could confirm a snapshot | If both still do not serve 60 s after the faults, and there are at most four voters, the simulated operator restarts one, as the status advises | No fault was removed, and no draw changed. Omitting the second fault would have lost the runs in which the cluster repairs both |

N1487's other five seeds showed no fault of the product, and needed no change that keeps the checkers as strict, so they got none.

**Docs.** They now say that a forced recovery commits a survivor's uncommitted writes, and that a damaged server takes only a confirmed snapshot.
