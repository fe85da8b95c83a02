# N1625: a server with a full disk leaked 4.5 MiB of native memory each second

**Found by** a model that tested storage on real processes.

**Symptom.** Its memory passed 1.5 GiB in two minutes.

**Cause.** It opens its directory every second. Each opening allocated two direct buffers and mapped the mark again, and only a collection of the old generation frees those. The mappings alone would have reached the kernel's limit within a day.

**Fix.** Each thread has one direct buffer (`DirectBuffers`), and a mark's file keeps its mapping.

**Cost.** The thread that opens the directory keeps 4 MiB.

**Test.** `DataDirectoryTest.reopeningAllocatesNoNativeBuffer` failed before the fix. In the original case the memory now goes from 936 to 942 MiB in 200 s.
