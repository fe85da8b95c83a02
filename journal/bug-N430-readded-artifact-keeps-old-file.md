# N430: an artifact that was added again left the removed one's file

**Found by** an independent tester of the fixes to workers (a model). One release updated an application and removed its plugin, and the next added a new plugin, whose file kept the old content.

**Cause.** Any new artifact with the same path counted as a successor, so the removed one's record was deleted although its files remained.

**Fix.** The unchanged files that remain get a retired record. It has another id, since a revert would take a partial record for the unpacked artifact.
The tester's reproductions pass, and four runs of its random histories of releases found no outdated file.

**Test.** `TaskFeaturesTest.artifactThatIsRemovedBesideAnUpdateIsReplacedWhenAddedAgain` failed without the fix.

**Cost.** An update examines the old artifact's files once more. A crash between the deletion of the old record and the write of the new one leaves those files to the task.
