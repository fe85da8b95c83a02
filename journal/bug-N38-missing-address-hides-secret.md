# N38: a missing address hid the change of a secret

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** A file with `on_change: restart` had a secret, and listed a job that was down. The secret changed while the
agent restarted, and the task kept the old value.

**Cause.** N12's fix ignored every difference in the first rendering of a server that lacks an address.

**Fix.** Partial. The agent restarts the task if the rendering has a secret value that the written file lacks. A new value that
already occurs in that file still waits for the next change or a healthy slot. That needs a digest of the secrets that the
supervisor retains, which was not attempted.

**Test.** `InputTableTest.missingAddressHidesNoChangeOfASecret`; `missingAddressHidesNoChangeOfASecretToAPartOfTheFile` is
expected to fail.
