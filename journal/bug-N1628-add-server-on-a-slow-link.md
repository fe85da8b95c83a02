# N1628: `add-server` refused a running voter on a link of 1.5 Mbit/s

**Found by** a model that tested storage on real processes.

**Symptom.** The leader refused it after 11 to 22 s, as a server that "did not catch up".

**Cause.** A fetch began with four chunks of 512 KiB, and requested them again before the first had arrived. The heartbeats waited behind them, so the voter seemed silent.
Any fetch of over 10 minutes was refused too.

**Fix.** The chunks double from 16 KiB, so the timeouts adapt before a repeat can fill the link. A fetch that advances restarts the 10 minutes.

With only that, the original case fetched in 40 s, but the command timed out at 75 s. The follower acknowledged the start of the leader's log, and received
6 MiB of entries that its snapshot covered. It now rejects the offer with its own position as the hint, and the leader verifies that position as usual.
Acknowledging that position directly would be unsafe: an earlier leader's log may differ there.

**Cost.** Five more round trips at the start of a fetch.

**Test.** `SnapshotTransferTest.voterIsAddedOverASlowLink` and `followerReceivesNoEntriesThatItsFetchedSnapshotCovers` failed before the fix. The original case now passes.
