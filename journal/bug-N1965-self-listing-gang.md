# N1965: a gang that listed itself in a template restarted for ever

- **Found by** a model that tested clients and templates.
- **Symptom.** A service gang with `on_change: restart` on its own addresses was placed again every few seconds.
- **Cause.** Restart cycles converge because a successor keeps its address. `VacancyFiller.fillGang` gave the slots the workers of a new plan, so every restart changed the list.
- **Fix.** A restart for changed inputs marks its version (`for_changed_inputs`, feature level 5). Each slot then first tries its last task's worker, where it also gets its ports again. The plan still proves that the whole
  gang fits, and supplies the worker of any slot that cannot return. A refusal of such job files would miss a gang in a longer cycle. A first form kept the workers in every restart, but `job restart` is how users rebalance a gang.
- **Cost.** One stored field. A slot whose capacity another job has taken moves, which causes one more restart.
- **Tests.** `GangTest.restartForChangedInputsKeepsTheAddressOfEachSlot` failed before the fix. `restartLeavesAWorkerThatIsDrainedDuringTheStop` covers the fallback.
- **Rerun.** The case on real processes now holds.
