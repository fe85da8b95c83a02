# N1746: one job's routes held each leader for 16 s

**Found by** a model that tested the limits. One namespace had 2,000 jobs with 32 routes of one host, exported to 8 namespaces. Another's job on that host could never be stored.

**Cause.** The index gave all jobs of a host. For each new claim the check rebuilt each of those jobs' claims.

| Option | Why not |
|---|---|
| Visit the host's jobs once for a submission | Still linear in other jobs, so an apply of one namespace's jobs is quadratic |
| Charge the visits to `WorkLimit` | Refuses a valid job because of another team's jobs |
| Two sorted sets, and counts of ranges | Needs a search for each of a path's up to 256 prefixes |
| **A radix tree that counts** (`PrefixMultiset`) | Chosen. One walk counts a key's prefixes and extensions |

**Fix.** Each claim is in the tree under its namespace and under all. It conflicts if the two counts of overlaps differ. A write that changes no version no longer rebuilds the job's claims.

**Cost.** A claim is charged 784 bytes and its length's share, in place of 448.

**Tests.** `RouteClaimTest.checkOfNewRoutesAllocatesNothingForOtherJobsOnTheHost`, and `PrefixMultisetTest` against a list.
