# N105: a server with one unreadable block never recovered

**Found by.** An independent tester of consensus and storage (a model), before the release of 0.3.0.

**How it showed.** One block of a segment returned EIO. The server stayed out of service until the operator deleted that file.

**Cause.** Only a failed checksum counted as damage. And a damaged file was copied to `discarded/`, which needs a read and free space.

**Fix.** The error names the file. The tenth failure of one read in a row counts as corruption, and the file is renamed instead of copied.
An outage of the whole disk sets nothing aside, because the damage must first be written to the metadata.

**Tests.** `LocalDiskTest.readThatKeepsFailingIsCorruption` and `unreadableFileIsSetAside`.

**Cost.** The readable entries of that segment are set aside with it. `tiller cluster recover` reads only once, so it fails until the server has run for 10 s.
