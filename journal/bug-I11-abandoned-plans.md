# I11: two abandoned plans blocked every list of a server

**Found by.** An independent tester of inputs (a model), on 0.2.0.

**Symptom.** 90 s after their clients had left, two plans of 60,000 tasks with costly regexps still gave every list, discovery and backup a 429.

**Cause.** A plan matched every regexp again for each slot, and nothing ended it.

**Fix.** The tester's reproduction already passed once other tokens had two scan threads of their own, and costly matches are now cached. The plans
still ran to their end, in their token's share. Now a plan checks between its steps that its request is open, and the client closes a read that times
out.

**Tests.** `JobPreviewTest.previewEndsOnceItIsCancelled`.
