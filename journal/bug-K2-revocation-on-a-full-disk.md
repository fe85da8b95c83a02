# K2: a revocation ended each server whose disk was full

**Found by.** An independent check of version 0.2.0 on real processes (a model).

**How it showed.** With all disks full, revoking a token got 200, and all servers exited.

**Cause.** A failed write of `unrevoked-tokens` was fatal.

**Fix.** The server truncates the file, keeps serving and retries; see [the
options](copied-files-and-full-disks.md#a-revocation-on-a-full-disk). The reproduction on real processes holds.

**Test.** `FullDiskTest`.
