# N35: a secret's deletion ignored `Tiller-After`

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** An ordered deletion removed a secret that its predecessor had begun to use, and was refused for one that its
predecessor had released.

**Cause.** The receiving server searched for a job that uses the secret before the predecessor was decided.

**Fix.** It first submits an empty command that follows the predecessor. If that is refused with 424, so is the request's own key.
The search stays off the leader's thread, because it visits every job. A submission that is concurrent with the deletion, and not
ordered, counts as following it.

**Test.** `WriteOrderApiTest.deletionOfASecretIsCheckedAfterItsPredecessor`.

**Cost.** An ordered deletion takes one more commit, which counts against its successor's 0.5 s.
