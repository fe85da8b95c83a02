# K5: a faulty minority let a healthy lease lapse

**Found by.** The simulator, in seeds 1259488, 1101327, 1321162 and 7027466.

**How it showed.** A healthy worker's lease ended although a majority of the servers was healthy.

**Cause.** A faulty leader was replaced too late, for several reasons.

**Fix.** [Replacing a faulty leader](leader-replacement.md) has each reason and its fix. The seeds were not replayed for this
entry.

**Test.** `LeaderReplacementTest`.
