# What the workload search missed in 0.4.0

Testers found seven ways in which a valid request exhausts the heap or holds a shared thread (N1745 to N1747, N1749 to N1751, N1754). [The search](workload-search.md) had found none.
It generated no field or command of 0.4.0, timed only the leader, and measured no memory.

## Changes

- `SearchCoverageTest` fails for a field of a job, a kind of command, or a part of a worker's batch that is never generated. It caught two new fields within half an hour. It does not check the other fields of commands, such as `expected_version`.
- A real gateway serves every 16th worker from the follower's state. Its tasks and the follower's apply may take ten times the leader's limit.
- Every entry must leave the charge within the budget, and one action in eight is followed by a nearly exhausted budget.
- `--heap` discards the leader and then the follower, and compares what the collector frees with the charge. Walking the objects would allow several threads, but needs access to every library's fields.

**Wrong guesses.** The first comparison used the whole charge, of which the workers' 90 MiB hid any excess. And the first run on 0.4.0 reported nothing for minutes, because both threads were inside N1746. A workload now fails once its steps above 100 ms add up to 5 s.

## On 0.4.0

About 130 workloads. The ids follow from the actions and the kinds of steps; only N1746 was confirmed by a stack.

| Seed | Result | Bug |
|---|---|---|
| 57 | The leader takes 609 ms between steps, with 2,528 jobs that wait for seats | N1749 |
| 121 | Six scale-downs of a group exceed the budget | N1747 |
| 78 | A follower takes up to 257 ms for entries of 30 kB, after workers reconnect | Probably N1751 |
| Two in the first run; probably 128 | Submissions hold the leader in `RouteClaims` | N1746 |
| 4, 46, 74; 7 | The charge exceeds the budget; a release's step takes 179 ms | Not traced |

It did not show N1745 or N1754 in those, and `--heap`, which N1750 needs, was not run on 0.4.0. Seeds select other workloads whenever an action is added.

## With those fixes

300 workloads, with a limit of 10 ms, on a busy machine:

- Two exceeded the budget: [N2000](bug-N2000-lost-tasks-exceed-budget.md).
- Eight had a slow step of the leader. Placing a gang of 1,024 tasks beside claims takes up to 57 ms, because it is one transaction. A release's step takes 18 ms, and the work between steps 30 ms. These are open.
- The slowest task of the gateway took 39 ms.

120 workloads with `--heap` passed. Where a workload had added over 20 MB to the charge, the follower's heap grew by at most 1.04 times that, and the leader's by 0.84.

The search does not run the HTTP responses, the input service or the partitioned rounds.
