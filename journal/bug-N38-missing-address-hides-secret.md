# N38: a missing address hid the change of a secret

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** A file with `on_change: restart` had a secret, and listed a job that was down. The secret changed while the
agent restarted, and the task kept the old value.

**Cause.** N12's fix ignored every difference in the first rendering of a server that lacks an address.

**Fix.** With such a file, a server sends a digest of the secrets that its template names. The agent adds it to the launch that the supervisor
retains, so every later agent can compare it. The first fix only looked for a secret value that the written file lacked, and missed `older`
changing to `old`. That search remains for a task whose files a server of 0.2.0 rendered, since it has no digest.

**Test.** `InputTableTest.missingAddressHidesNoChangeOfASecretToAPartOfTheFile` and
`AddressRetentionTest.digestOfAFilesSecretsChangesOnlyWithThem` failed without the fix. So did a script on real processes, which now passes.

**Cost.** 32 bytes and the path for each such file. While an address is missing, a changed secret restarts the job even if the template
only tests it for emptiness.
