# K7: A skipped dependency was satisfied by its previous run

**Found.** By a model that tested version 0.2.0. A quota made `import` skip a launch, and `plan`, on the same schedule,
completed on the data of the previous run.

**Cause.** Without a child of the scheduled time, the dependency fell back to the template's last child.

**Fix.** The dependent fails and names the cause of the skip, unless a later run stands in (`Templates.chooseChild`).

**Tests.** `DependencyTest.runFailsIfAQuotaSkipsTheUpstreamLaunch`, `runFailsIfAnOverlapSkipsTheUpstreamLaunch` and
`changedScheduleThatSkipsALaunchFailsDependentsUntilADispatch`. The tester's reproduction on real processes passes now.
