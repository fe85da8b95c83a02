# N1545 and N1546: the web UI lagged behind two features

| Id | How it showed | Fix |
|---|---|---|
| N1545 | A token with the permission `drain` had no cordon buttons, although the API lets it cordon | The two actions name that permission, as those of a drain do |
| N1546 | A job was blocked "without free devices", and no page showed which worker had any, or which task held them | The pages of a job, a task and a worker show them, and a job's its counted resources |

**Tests.** `WebUiTest.drainPermissionStartsAndEndsACordon` and `devicesAreShownForTheJobItsTaskAndItsWorker` failed without the fixes.
