# N180: an image of a waiting survivor counted as verified

**Found by.** A comparison of the code with `RecoveryModel`, while that was extended to forced recovery (a model). A directed test of the
consensus core confirmed it. On five real servers, the acknowledged job got 404 before the fix and 200 after it.

**How it showed.** Of five survivors, three held a committed entry. One returned from an image taken between `tiller cluster recover` and its
first start, another from a later image, and the third was cut off. The rest elected a leader without the entry.

**Cause.** A survivor that still waits for the others answered without `is_unverified`, which [L1](bug-L1-two-old-disks.md) had added to
all other answers. So it counted toward a quorum of verified voters.

**Fix.** That answer is marked as unverified. The survivors' own rule needs every answer in any case, so a forced recovery is no slower.

**Test.** `ForkTest.imageOfAWaitingSurvivorVouchesForNoOtherServer`.

**Cost.** None measured. A server that recovers beside a waiting survivor needs the answer of one more voter.
