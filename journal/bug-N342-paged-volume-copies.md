# N342: paging omitted copies of a volume

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** `total` was 2, but two pages of one item held only the first copy.

**Cause.** The page token was the volume's id, which its copies share.

**Fix.** The key is the id and the worker. A token names the worker only between two copies, so any other still works on a server of 0.2.0.

**Test.** `VolumeApiTest.pagesListEachCopyOfAVolumeOnce`. The tester's reproduction passes.

**Cost.** None measured: one small object for each listed volume.
