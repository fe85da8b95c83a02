# C13: a `//` comment became part of a command argument

**Found by** an independent tester of the clients (a model).

**Cause.** A file with several documents was parsed as YAML, which joins such a comment to the next value.

**Fix.** Each document that is valid JSON is parsed as JSON. Such a comment in a YAML document is refused.

**Test.** `JobFileReaderTest.commentsOfAJsonDocumentAreIgnoredBesideOtherDocuments` and `jsonCommentInAYamlDocumentIsRefused`. The tester's reproduction on real processes passes.

**Cost.** A value that looks like such a comment must be quoted.
