# N465: the UI stopped the children of a template's newer version

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** A stopped template was submitted and dispatched again while its Stop dialog was open. Confirming stopped the new children.

**Cause.** The fix of [N348](bug-N348-interrupted-stop-in-ui.md) skipped the template's own stop, the only request with `If-Match`.

**Fix.** Every confirmation sends that request. After a success it expects the stopped version, for which it changes nothing.

**Test.** `WebUiTest.stopOfAStoppedTemplateIsRefusedOnceItHasANewerVersion`. The tester's reproduction passes.

**Cost.** One more request.
