# R7: Idle planners retained old states

**Found.** By an independent tester of storage (a model). A server of 2 GiB ran out of memory at 84% of its state
budget, after its jobs were replaced twice.

**Cause.** A planner keeps the state of its last evaluation, and the slower planners run rarely. The early planner did
the same on a server that had become the leader.

**Fix.** Each second, every planner that has been used moves to the current state, on a search thread. Keeping only the
workers would not suffice, because they refer to all live slots.

**Tests.** `IdlePlannersTest`. The tester's reproduction on real processes passes now.

**Cost.** Each idle planner reads the changed workers once a second.
