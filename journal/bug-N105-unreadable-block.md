# N105: a server with one unreadable block never recovered

**Found by.** An independent tester of consensus and storage (a model), before the release of 0.3.0.

**How it showed.** One block of a segment returned EIO. The server stayed out of service until the operator deleted that file.

**Cause.** Only a failed checksum counted as damage. And a damaged file was copied to `discarded/`, which needs a read and free space.

**Fix.** The error names the file. After the tenth failure in a row the file is set aside, by a rename instead of a copy.
The first version did that even to the only copy, which was [N370](bug-N370-transient-read-errors.md).

**Tests.** `UnreadableFileTest.fileThatThePeersCanReplaceIsDiscardedAfterTenFailures` and `LocalDiskTest.unreadableFileIsSetAside`.

**Cost.** The readable entries of that segment are set aside with it. `tiller cluster recover` fails while the directory has an unreadable file.
