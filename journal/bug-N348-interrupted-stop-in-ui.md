# N348: the UI could not finish an interrupted stop of a template

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** The server restarted while the UI stopped 600 children. Confirming again gave "If-Match failed", the Stop button disappeared, and over 590 children remained.

**Cause.** The children were stopped only after the template's own conditional stop, which a repeat fails.

**Fix.** A second confirmation expects the stopped version of the template. A stopped template that has had children keeps its Stop button, which then stops only those.

**Test.** `WebUiTest.stopOfATemplateCanBeRepeatedForTheRemainingChildren`. The tester's reproduction passes.

**Cost.** The button also shows when no child is left.
