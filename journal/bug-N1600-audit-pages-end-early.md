# N1600: the audit log ended after its first page

**Found by** a model that compared the audit log with its acknowledged changes: `/v1/audit` listed 1,000 of 11,000, without a `next_page_token`.

**Cause.** The endpoint took a log without open records for an empty one. A partitioned round seals a chunk after its last record, and leaves none open.

**Fix.** A listing ends only once it has visited the oldest record, which covers the empty log too. It costs nothing.

**Test.** `StateViewsApiTest.auditPagesContinueWithoutOpenRecords`. The rerun on real processes holds.
