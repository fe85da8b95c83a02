# K16: a system job with a volume stayed pending after a purge

**Found by** an independent check of version 0.2.0 (by a model). Submitted again for fewer workers, the job stayed `pending`, and
`job run` hung.

**Cause.** The slots that remained only for their volumes counted as required.

**Fix.** `JobViews.getSlotCount` leaves them out.

**Test.** `VolumeApiTest.systemJobSucceedsOnFewerWorkersThanHaveItsVolumes`. It was not run without the fix again.
