# N101: a follower kept treating an emptied server as a fork

**Found by.** An independent tester of consensus and storage (a model), before the release of 0.3.0.

**How it showed.** After `--survivors 1,2`, the lost servers returned, were refused, were emptied and were added again. The survivor that did
not lead dropped all their statuses and had no quorum. When one more old server returned, it exited as a fork.

**Cause.** Only replication or a recovery answer cleared a fork, and followers exchange neither. An emptied `data/` keeps its incarnation.

**Fix.** A fork is cleared by the recovery query of an empty directory. A fork of another epoch is also cleared by any status from this
epoch, in case that query was missed. A fork that is not a member is forgotten after 5 minutes of silence, so its alert ends.

**Tests.** In `RecoveryCommandsTest`: `emptiedForkThatIsAddedAgainIsNoForkForAnyServer`, `followerForgetsAForkThatSendsAFrameOfItsOwnEpoch`
and `forkThatIsNoMemberIsReportedForFiveMinutesAfterItsLastMessage`.

**Cost.** None measured: no message was added. The alert for a fork that is no member ends after 5 minutes of silence, although its directory may still exist.
