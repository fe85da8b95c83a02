# K38: broken templates, deleted secrets and wrong keys showed only when tasks failed

**Found by.** A review of 0.2.0 (by a model).

**Symptom.** A template with an unclosed `{{`, or with a task's field outside a `services` section, was accepted. `{{}}` and a cron expression with
`||` gave 500. `secret delete` accepted a secret in use. A server with another secrets key was ready.

**Cause.** The Mustache library takes an unclosed tag as text, and throws an unexpected exception for an empty one. The other checks did not exist.

**Fix.** `TemplateValidator` checks a submitted template, and renders it with empty values. A deletion gets 409 while an unfinished job names the
secret, unless it is forced. That search runs on the accepting server, because the leader parses no templates. `/health/ready` gives 503 while the
server cannot decrypt the stored secrets. The new cron parser refuses `|`.

**Tests.** `StateViewsApiTest.templateThatCannotRenderIsRefused`, `secretOfAnActiveJobIsDeletedOnlyByForce` and
`serverWithAnotherSecretsKeyIsNotReady`.

**Cost.** A rotation of the key needs `secret delete --force`. A deletion visits every job.
