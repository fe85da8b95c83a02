# N1983: the leader's thread ran without idling

**Open, and not traced.** Seed 1000645 of commit c08e2205 ends with "ran 300016 tasks without idling" on the leader's replica thread, which commits no change of a job meanwhile.
It fails in the same way with and without the stricter checkers.

Shortly before, a job with a failed rollout, `distinct_hosts` and a GPU had preempted one task, and was blocked for its second slot. Three of the six workers took no tasks.
Later commits change the seed's history, so replay it at that commit. There is no directed test yet.
