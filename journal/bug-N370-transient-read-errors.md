# N370: transient read errors made a server discard the only copy of its log

**Found by.** An independent tester of the fixes (a model), as a lead from reading the fix of [N105](bug-N105-unreadable-block.md), before the release of 0.3.0.

**How it showed.** One block of a sole voter's segment returned EIO for 20 s, on a loop device, and was then readable again. The server had moved both its
segments to `discarded/` and recorded damage. It stayed out of service, and advised a restore or `--survivors`, which would have lost every write.

**Cause.** The tenth failure of a read counted as corruption. No count proves that an error is permanent, and the server did not check that another copy exists.

**Fix.** A failed read is never corruption. While it is out of service, the server sends its peers the probe that a starting server sends. It discards the file after ten
failures only if half of the voters have just answered, because those intersect every quorum. Otherwise it keeps trying. The rules of recovery are unchanged: they see a lost file.

**Tests.** `UnreadableFileTest`. Its first test fails if the answers are not required.

**Cost.** With a permanent error and too few peers, an operator must move the file aside before `--survivors`. Each retry sends one probe to each peer.
A damaged peer that had a floor answered like an undamaged one, which was [N541](bug-N541-wiped-peer-counts-as-undamaged.md).
