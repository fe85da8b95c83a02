# N326: the documented upgrade from 0.1.0 ended the quorum of four voters

**Found by** an independent tester of the operator's tools (a model). After the step "one more voter", two old and two new servers waited for a majority, and every lease ran out.

**Cause.** The steps assumed an odd number of voters.

**Fix.** With an even number, the step upgrades two voters together.

**Test.** None: only the manual has changed.

**Cost.** None.
