# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. Figures
here belong to the commit and machine that each entry names; [docs/performance.md](../docs/performance.md)
has the current ones.

| Area | Entries |
|---|---|
| State | [Effects in the log](effects-in-the-log.md), [the structure of the state](state-structure.md), [storing equal content once](stored-content.md), [the state budget](state-budget.md), [byte bounds](byte-bounds.md), [damaged state](damaged-state.md), [the layout of packages](package-layout.md), [old programs](old-programs.md), [applying entries in partitions](parallel-apply.md), [chunks in mapped files](mapped-content.md), [snapshots in rounds, loaded by partition](snapshot-rounds.md), [confirmed entries](confirmed-entries.md) |
| Leases | [Leases through the log](leases-through-the-log.md), [long leases](long-leases.md), [delayed messages](delayed-messages.md), [epochs and forks](epochs-and-forks.md), [a former majority](former-majority.md), [expired leases on a starved machine](starved-leases.md), [promises without a leader](lease-promises.md), [the start deadline](start-deadline.md), [a history check of promises and the start lease](lease-history-check.md), [restarting a task in place](restart-in-place.md), [deferred leases](deferred-leases.md) |
| Scheduling | [The reconciler](reconciler.md), [bulk work](bulk-work.md), [the fair queue](fair-queue.md), [shares of the leader](leader-shares.md), [planning and plan application](planning-and-plan-application.md), [placement](placement.md), [blocked jobs and preemption](blocked-jobs.md), [deferred preemptions](deferred-preemptions.md), [capacity claims](capacity-claims.md), [large jobs](large-jobs.md), [faulty workers](faulty-workers.md), [dependencies and history](dependencies.md), [what a version means](job-versions.md), [when a batch slot runs again](batch-repetition.md), [the invariants of a rollout](rollout-invariants.md), [explicit rollouts](explicit-rollouts.md), [releases](releases.md), [affinities](affinities.md), [arrays under a quota, and their failed slots](batch-arrays.md), [gangs](gangs.md), [one ledger of reservations](reservation-ledger.md), [downloading before the stop](download-before-stop.md), [devices](devices.md), [counted resources of the cluster](cluster-resources.md), [the records of a release](release-records.md) |
| Consensus | [The consensus core](consensus-core.md), [its driver](consensus-driver.md), [the library that they replaced](consensus-library.md), [model checking](model-checking.md), [log storage](log-storage.md), [copied files and full disks](copied-files-and-full-disks.md), [recovery](recovery.md), [failover](failover.md), [a killed leader](killed-leader.md), [slow servers](slow-servers.md), [the health table](health-table.md), [elections under load](elections-under-load.md), [replacing a faulty leader](leader-replacement.md), [late evaluations](late-evaluations.md), [the limits under a faulty minority](minority-limits.md), [a restart without a quorum](restart-without-quorum.md), [the snapshot interval](snapshot-interval.md), [incremental snapshots](incremental-snapshots.md), [timeouts that follow the quorum](timeouts-follow-the-quorum.md), [a server that is only far away](distant-server.md), [one probe in place of six causes](one-probe.md) |
| Network and API | [Transport](transport.md), [the worker protocol](worker-protocol.md), [leaving a paused gateway](gateway-failover.md), [redundant paths to a worker](redundant-paths.md), [the HTTP server](http-server.md), [admitting reads](read-admission.md), [reads beside an overloaded leader](overload-by-reads.md), [sharing the API](api-shares.md), [ordered changes](ordered-changes.md), [client hedging](client-hedging.md), [the client's window and retry budget](client-window.md), [standbys defer assignments that would carry no launch](deferred-standby-assignments.md), [shards of the gateway](gateway-shards.md), [the leader hands over its workers and clients](leader-offload.md) |
| Workers | [The supervisor](supervisor.md), [task isolation](task-isolation.md), [containers](containers.md), [registry outages](registry-outages.md), [the identity of a volume](volume-identity.md), [commands in tasks](task-exec.md), [text from a task](task-text.md), [what namespaces share on a worker](sharing-a-worker.md), [the manifest of artifacts](artifact-manifest.md), [configuring public images](container-configuration.md), [a terminal for task exec](exec-terminal.md), [what a task uses](task-usage.md), [the stages of a sandbox](sandbox-stages.md), [covers of hidden paths](hidden-path-covers.md) |
| Teams and operators | [Namespaces and quotas](namespaces.md), [the audit log](audit-log.md), [secrets and templates](secrets-and-templates.md), [the memory of rendered inputs](rendered-inputs.md), [listed addresses](listed-addresses.md), [the CLI](cli.md), [the web UI](web-ui-staleness-and-history.md), [operating a cluster under load](operations-under-load.md), [operating on workers by selector](fleet-selectors.md), [one ingress for all teams](ingress.md), [rotating the CA and the secrets key](key-rotation.md), [importing Nomad's job files](nomad-import.md), [single sign-on, and narrower permissions](single-sign-on.md), [task identity](task-identity.md), [a task's variables in templates](variables-in-templates.md) |
| Speed | [Baseline](baseline.md), [runs of earlier code](earlier-runs.md), [version 0.3.0 on one machine](one-machine-runs.md), [Nomad and Kubernetes](peers.md), [roofline](roofline.md), [the hops of a start](hops.md), [batching](batching.md), [the leader's capacity](leader-capacity.md), [early plans](early-plans.md), [cold code](cold-code.md), [garbage collector](garbage-collector.md), [server start](server-start.md), [loading a snapshot](snapshot-load.md), [catch-up](catch-up.md), [the phases of a restart](restart-phases.md), [overload](overload.md), [scaling](scaling.md), [where the time goes](where-the-time-goes.md), [the cost of I/O for a change](cost-of-io.md), [partitioned rounds on separate machines](partitioned-rounds-on-separate-machines.md), [partitioned rounds on the leader](partitioned-rounds.md), [what the workers cost a server](cost-of-workers.md), [the size of the heap, and long collections](heap-size.md), [merging a backlog](merged-replay.md), [where a real start spends its time](real-start-time.md), [the CPU time of a change](cpu-for-a-change.md), [large fleets on separate machines](large-fleets-on-separate-machines.md), [the entry interval, and 0.4.0 on separate machines](entry-interval-and-release-runs.md), [0.4.0 on one machine](release-runs-0.4.0.md) |
| Verification | [Simulator](simulator.md), [benchmark harness](benchmark-harness.md), [benchmark conditions](benchmark-conditions.md), [the benchmark's maximum](benchmark-maximum.md), [workload search](workload-search.md), [independent check](independent-check.md), [real machines](real-machines.md), [the independent check of 0.4.0](independent-check-0.4.0.md), [the fault fixes at full size](fault-fixes-at-full-size.md), [what the replayer and the simulated workers cost](benchmark-overhead.md), [scenarios for a lost site and for faulty disks](fault-scenarios.md), [a harness for the leader's loop](leader-loop-harness.md), [parallel rounds under faults](parallel-rounds-under-faults.md), [a check of mapped snapshots and deferred leases](storage-and-lease-check.md), [the installation of 0.4.0](release-install-0.4.0.md), [0.4.0's promises](release-promises-0.4.0.md), [0.4.0's upgrade](release-upgrade-0.4.0.md), [0.4.0's scripts and safeguards](release-scripts-0.4.0.md), [0.4.0's seeds](release-seeds-0.4.0.md), [what the search covers](search-coverage.md), [the main job beside a full audit log](full-audit-log-at-full-size.md) |

## Bugs

One file for each bug: who found it, its cause, its fix and its test. The [README](../README.md#known-issues) lists the open ones.

| Found in | Bugs |
|---|---|
| Consensus and storage | [R1](bug-R1-full-follower.md), [R2](bug-R2-slow-snapshot-fetch.md), [R3](bug-R3-shared-mark.md), [R4](bug-R4-crash-during-vote.md), [R5](bug-R5-recovering-server-deposes-leader.md), [R6](bug-R6-unlisted-reload.md), [R7](bug-R7-idle-planners.md), [R8](bug-R8-disk-use-at-a-low-rate.md) |
| Recorded histories | [H3](bug-H3-refused-exec-runs-later.md), [H4](bug-H4-token-secret-reuse.md), [H5](bug-H5-repeated-task-stop.md), [H6](bug-H6-removed-worker-events.md), [H7](bug-H7-exec-key-reuse.md), [H8](bug-H8-audit-job-filter.md), [H9](bug-H9-renewed-token-lost.md), [H10](bug-H10-late-write-after-pause.md), [H11](bug-H11-missing-stopping-event.md) |
| Workers | [W1](bug-W1-descriptor-limit.md), [W2](bug-W2-exec-process-group.md), [W3](bug-W3-result-during-sidecar-stop.md), [W4](bug-W4-full-disk-container-check.md), [W5](bug-W5-logs-after-crash.md), [W6](bug-W6-stopping-task-in-discovery.md), [W7](bug-W7-exiting-worker.md), [W8](bug-W8-idle-supervisor-result.md), [W9](bug-W9-java-upgrade.md), [W10](bug-W10-mapped-port-check.md), [W12](bug-W12-paused-exec.md), [W13](bug-W13-unlinked-files.md), [W15](bug-W15-exec-result-evicted.md), [W16](bug-W16-launch-window.md), [W17](bug-W17-container-background-process.md), [W18](bug-W18-moved-data-directory.md), [W19](bug-W19-ports-outside-range.md), [W20](bug-W20-stalled-disk-kill.md), [W21](bug-W21-sidecar-exit-order.md), [W22](bug-W22-process-limit.md), [W23](bug-W23-delayed-start-failure.md), [W24](bug-W24-unresponsive-host-volume.md), [W25](bug-W25-stalled-disk-starts.md), [W26](bug-W26-changed-address.md), [W27](bug-W27-held-output.md), [W28](bug-W28-exec-stdin.md) |
| Scheduling | [S1](bug-S1-system-version-without-workers.md), [S2](bug-S2-automatic-revert-count.md), [S3](bug-S3-canary-without-stable-task.md), [S6](bug-S6-canary-agent-restart.md), [S7](bug-S7-empty-child.md), [S8](bug-S8-automatic-revert-quota.md), [S9](bug-S9-surge-with-scale-down.md), [S10](bug-S10-revert-promotes-canary.md), [S11](bug-S11-stopped-canary.md), [S12](bug-S12-extra-slot-canary.md), [S13](bug-S13-auto-promote-change.md), [S14](bug-S14-purged-dependency.md), [S15](bug-S15-inherited-static-port.md), [S17](bug-S17-canary-after-outage.md), [S18](bug-S18-last-attempt-blocks-slots.md), [S19](bug-S19-changed-dependency.md), [S20](bug-S20-template-dependency.md), [S21](bug-S21-crash-looping-removed-slot.md), [S22](bug-S22-last-attempt-preempts.md), [S23](bug-S23-rebalance-agent-restart.md), [S24](bug-S24-rebalance-with-surge.md), [S25](bug-S25-rollout-during-drain.md), [S26](bug-S26-drain-fails-rollout.md), [S27](bug-S27-waiting-launches.md), [S28](bug-S28-dispatch-as-dependency.md), [S29](bug-S29-resumed-template.md), [S30](bug-S30-pinned-preemption.md), [S31](bug-S31-dispatch-priority.md), [S32](bug-S32-system-preemption.md), [S33](bug-S33-port-change-loses-worker.md) |
| Volumes, secrets and namespaces | [D1](bug-D1-system-volume-worker-id.md), [D2](bug-D2-type-change-volumes.md), [D3](bug-D3-stale-secret-after-restart.md), [D4](bug-D4-pinned-worker-taken.md), [D5](bug-D5-volume-of-another-cluster.md), [D6](bug-D6-template-during-init.md), [D9](bug-D9-check-detail-after-stop.md), [D12](bug-D12-truncated-artifact.md), [D13](bug-D13-hidden-paths-in-host-volume.md), [D14](bug-D14-later-mount-writable.md), [D15](bug-D15-deletion-on-removed-worker.md), [D16](bug-D16-moved-tag.md), [D17](bug-D17-existing-directories.md), [D18](bug-D18-artifact-url-in-activity.md), [D19](bug-D19-stale-template-after-failover.md), [D20](bug-D20-artifact-writes-to-machine.md), [D22](bug-D22-volume-below-task.md), [D23](bug-D23-appended-archive.md), [D24](bug-D24-signature-unpacked.md) |
| Inputs | [I1](bug-I1-seasonal-dependency.md), [I2](bug-I2-line-separator-in-path.md), [I3](bug-I3-command-expansion.md), [I4](bug-I4-compiled-regexps.md), [I7](bug-I7-long-names.md), [I8](bug-I8-costly-cron.md), [I10](bug-I10-unfinished-http2-streams.md), [I11](bug-I11-abandoned-plans.md), [I12](bug-I12-read-blocks-event-loop.md), [I13](bug-I13-costly-template.md), [I14](bug-I14-worker-address-with-port.md), [I15](bug-I15-accumulating-checks.md), [I16](bug-I16-directory-growth.md), [I17](bug-I17-inputs-overflow-connection.md) |
| Clients | [C2](bug-C2-refusal-with-attempt-in-flight.md), [C4](bug-C4-repeat-after-exit-status-3.md), [C5](bug-C5-early-interrupt.md), [C6](bug-C6-superseded-rollout.md), [C7](bug-C7-tokens-after-restart.md), [C8](bug-C8-false-expired-cursor.md), [C9](bug-C9-unordered-rebalance.md), [C11](bug-C11-logs-never-return.md), [C12](bug-C12-stop-returns-early.md), [C13](bug-C13-comment-in-argument.md), [C14](bug-C14-blocked-jobs-metric.md), [C15](bug-C15-plan-of-system-job.md), [C16](bug-C16-ignored-request-body.md), [C17](bug-C17-escaped-variable.md), [C18](bug-C18-request-timeout.md), [C19](bug-C19-truncated-http10-response.md), [C20](bug-C20-status-of-a-minority.md), [C21](bug-C21-stream-limit.md) |
| The operator's tools | [O4](bug-O4-forgotten-servers.md), [O5](bug-O5-worker-certificate-from-the-future.md), [O6](bug-O6-server-certificate-from-the-future.md), [O7](bug-O7-revoked-key-after-restore.md), [O8](bug-O8-registration-above-budget.md), [O9](bug-O9-survivors-of-two-epochs.md), [O10](bug-O10-template-of-lost-history.md), [O11](bug-O11-truncated-backup.md), [O12](bug-O12-namespace-on-old-worker.md), [O13](bug-O13-survivors-without-state.md), [O14](bug-O14-trusted-disk-without-log.md), [O15](bug-O15-blocked-during-hold.md), [O16](bug-O16-absent-non-voter.md), [O17](bug-O17-restart-after-drain.md), [O18](bug-O18-recovery-of-a-removed-server.md) |
| Various areas of 0.2.0 | [K1](bug-K1-power-loss-after-installation.md), [K2](bug-K2-revocation-on-a-full-disk.md), [K3](bug-K3-former-majority.md), [K4](bug-K4-late-write.md), [K5](bug-K5-lease-lapses-under-a-faulty-minority.md), [K6](bug-K6-unplaced-task-and-stuck-reload.md), [K7](bug-K7-skipped-dependency.md), [K8](bug-K8-revert-undoes-scale.md), [K9](bug-K9-discovery-with-silent-agents.md), [K12](bug-K12-registry-outage.md), [K13](bug-K13-purged-entity-tag.md), [K14](bug-K14-history-attribution.md), [K15](bug-K15-restart-during-canary.md), [K16](bug-K16-pending-after-purge.md), [K17](bug-K17-benchmark-maximum.md), [K20](bug-K20-changed-artifact.md), [K21](bug-K21-secrets-in-failure-texts.md), [K22](bug-K22-loopback-of-mapped-port.md), [K23](bug-K23-shared-download.md), [K24](bug-K24-host-volume-namespaces.md), [K25](bug-K25-deleted-namespace.md), [K27](bug-K27-large-templates.md), [K28](bug-K28-shutdown-delay-quota.md), [K29](bug-K29-budget-shares.md), [K30](bug-K30-full-disk.md), [K31](bug-K31-api-exclusion.md), [K32](bug-K32-image-without-command.md), [K33](bug-K33-working-directory-and-home.md), [K34](bug-K34-valid-images.md), [K35](bug-K35-seccomp.md), [K36](bug-K36-container-zombies.md), [K37](bug-K37-child-out-of-memory.md), [K38](bug-K38-templates-and-secrets-checks.md), [K39](bug-K39-web-ui.md), [K40](bug-K40-contradictory-pages.md) |
| Documented limits | [L1](bug-L1-two-old-disks.md), [L2](bug-L2-restored-memory.md), [L3](bug-L3-old-image-of-a-sole-voter.md), [L4](bug-L4-recovery-beside-a-cut-off-majority.md), [L5](bug-L5-reboot-in-a-bare-majority.md), [L6](bug-L6-unverified-records.md), [L7](bug-L7-short-lease-lapses.md), [L8](bug-L8-slewed-clock.md), [L9](bug-L9-expired-idempotency-key.md), [L10](bug-L10-repeat-across-upgrade.md), [L11](bug-L11-replaced-directory-and-reboot.md), [L12](bug-L12-outage-shorter-than-lease.md), [L13](bug-L13-slot-growth.md), [L14](bug-L14-corrected-clock.md), [L15](bug-L15-large-preemption.md), [L16](bug-L16-stored-results.md), [L17](bug-L17-unscrubbed-indexes.md), [L18](bug-L18-keys-of-a-removed-server.md), [L19](bug-L19-replaced-hidden-file.md), [L20](bug-L20-more-than-256-deletions.md), [L21](bug-L21-audit-log-eviction.md), [L22](bug-L22-revoked-token-without-quorum.md), [L23](bug-L23-static-port-search.md), [L24](bug-L24-handshakes-under-overload.md), [L25](bug-L25-second-system-slot.md), [L26](bug-L26-unexplained-failures.md), [L27](bug-L27-checker-exemptions.md) |
| Version 0.3.0 and its fixes | [N1](bug-N1-damaged-part-reused.md), [N2](bug-N2-adopted-id-issued-again.md), [N3](bug-N3-outdated-copy-after-restore.md), [N4](bug-N4-foreign-volume-after-restore.md), [N5](bug-N5-volume-of-running-slot.md), [N6](bug-N6-artifact-resets-data.md), [N7](bug-N7-restore-lowers-fencing-tokens.md), [N8](bug-N8-old-server-as-voter.md), [N9](bug-N9-namespace-with-live-volume.md), [N10](bug-N10-declined-worker.md), [N11](bug-N11-early-planner-state.md), [N12](bug-N12-server-restart-restarts-jobs.md), [N13](bug-N13-long-stop-delays-preemption.md), [N14](bug-N14-evicted-events.md), [N15](bug-N15-window-ignores-bytes.md), [N16](bug-N16-pending-volume-on-old-worker.md), [N17](bug-N17-restore-with-old-cli.md), [N18](bug-N18-uncreated-volume-is-missing.md), [N19](bug-N19-template-resend-loop.md), [N20](bug-N20-silent-worker-log-reads.md), [N21](bug-N21-repeated-worker-removal.md), [N22](bug-N22-copied-damage.md), [N23](bug-N23-saturated-links.md), [N24](bug-N24-restore-loop.md), [N25](bug-N25-deferred-deletion-of-a-copy.md), [N26](bug-N26-stalled-log.md), [N27](bug-N27-image-shell.md), [N28](bug-N28-deleted-volume-of-running-slot.md), [N29](bug-N29-returned-directory-stays-missing.md), [N30](bug-N30-timed-out-check.md), [N31](bug-N31-renewal-after-move.md), [N32](bug-N32-address-after-move.md), [N33](bug-N33-trusted-disk-without-entries.md), [N34](bug-N34-replaced-directory-in-later-epoch.md), [N35](bug-N35-ordered-deletion-of-secret.md), [N36](bug-N36-repeated-removal.md), [N37](bug-N37-repeated-addition.md), [N38](bug-N38-missing-address-hides-secret.md), [N45](bug-N45-floor-without-holder.md), [N46](bug-N46-operator-without-key.md), [N50](bug-N50-added-artifact.md), [N51](bug-N51-read-only-directory.md), [N52](bug-N52-directory-becomes-file.md), [N53](bug-N53-old-files-after-user-change.md), [N54](bug-N54-moved-exposed-path.md), [N60](bug-N60-wait-after-scale-to-zero.md), [N70](bug-N70-system-rollout-all-at-once.md), [N71](bug-N71-revert-lowers-count.md), [N72](bug-N72-cron-change-releases-dependent.md), [N73](bug-N73-oversized-update-during-drain.md), [N74](bug-N74-bad-system-update-during-drain.md), [N75](bug-N75-blocked-canary-delays-replacement.md), [N76](bug-N76-preemption-reverts-rollout.md), [N77](bug-N77-system-update-during-maintenance.md), [N78](bug-N78-purged-child-overlaps.md), [N79](bug-N79-rebalance-with-two-extra-slots.md), [N80](bug-N80-scaling-through-zero.md), [N81](bug-N81-revert-undoes-surge-after.md), [N85](bug-N85-background-output-in-container.md), [N86](bug-N86-timed-out-check-continues.md), [N87](bug-N87-drained-system-rollout.md), [N90](bug-N90-leases-under-saturation.md), [N91](bug-N91-lossy-leader-beside-a-stalled-link.md), [N92](bug-N92-rollout-without-slots.md), [N93](bug-N93-order-after-hold.md), [N94](bug-N94-lost-last-segments.md), [N100](bug-N100-token-expiry-by-one-clock.md), [N101](bug-N101-readded-server-stays-forked.md), [N102](bug-N102-survivor-without-address.md), [N103](bug-N103-unconfirmed-wall-clock.md), [N104](bug-N104-restarts-prevent-compaction.md), [N105](bug-N105-unreadable-block.md), [N110](bug-N110-removed-artifact-as-predecessor.md), [N111](bug-N111-stale-pending-list.md), [N112](bug-N112-interrupted-restoration.md), [N113](bug-N113-restored-file-counts-as-changed.md), [N114](bug-N114-init-waits-for-restart-file.md), [N115](bug-N115-unwritable-template.md), [N116](bug-N116-parent-of-a-volume.md), [N117](bug-N117-volume-of-the-service-user.md), [N118](bug-N118-temporary-copy-stays-missing.md), [N119](bug-N119-linked-tasks-directory.md), [N120](bug-N120-owner-after-two-changes.md), [N121](bug-N121-closed-input-in-container.md), [N122](bug-N122-update-under-disk-pressure.md), [N123](bug-N123-restarted-agent-deadline.md), [N124](bug-N124-no-supervisor-without-inodes.md), [N125](bug-N125-preemption-samples-workers.md), [N126](bug-N126-promotion-of-failed-canary.md), [N127](bug-N127-plan-omits-extra-slots.md), [N128](bug-N128-revert-repeats-restart.md), [N129](bug-N129-counts-of-previous-run.md), [N130](bug-N130-former-template-does-not-run.md), [N131](bug-N131-old-task-in-extra-slot.md), [N132](bug-N132-new-system-job-succeeds.md), [N133](bug-N133-canary-without-stable-version.md), [N134](bug-N134-blocked-slot-reverts-healthy-version.md), [N135](bug-N135-rebalance-returns-early.md), [N136](bug-N136-quota-refuses-idle-change.md), [N137](bug-N137-revert-ends-extra-slot.md), [N138](bug-N138-revert-preselects-failed-version.md), [N139](bug-N139-plan-blocks-completed-slots.md), [N150](bug-N150-canary-behind-failing-task.md), [N151](bug-N151-stop-overtaken-by-submission.md), [N165](bug-N165-cluster-id-erased.md), [N166](bug-N166-successors-fill-launch-window.md), [N167](bug-N167-address-of-unstarted-successor.md), [N168](bug-N168-exit-code-reported-as-signal.md), [N169](bug-N169-result-from-another-cluster.md), [N170](bug-N170-late-mount.md), [N180](bug-N180-image-of-a-waiting-survivor.md), [N181](bug-N181-full-mark-directory.md), [N182](bug-N182-oldest-rejections-kept.md), [N190](bug-N190-failed-item-of-repeated-batch.md), [N191](bug-N191-no-event-for-reverted-rollout.md), [N192](bug-N192-blocked-child-has-no-series.md), [N193](bug-N193-overwritten-variables.md), [N194](bug-N194-encodings-of-user-files.md), [N195](bug-N195-tags-of-the-newest-version.md), [N196](bug-N196-tasks-of-a-purged-job.md), [N210](bug-N210-outage-ends-wait.md), [N211](bug-N211-shutdown-delay-fails-rollout.md), [N212](bug-N212-scaled-dependent-does-not-wait.md), [N213](bug-N213-hint-omits-namespace.md), [N214](bug-N214-rebalance-survives-type-change.md), [N215](bug-N215-enlarging-rollout-preempts-again.md), [N220](bug-N220-wall-clock-behind.md), [N221](bug-N221-refused-batch-item-applies.md), [N222](bug-N222-slewed-clock-and-write-expiry.md), [N223](bug-N223-first-write-uploaded-twice.md), [N224](bug-N224-removed-server-after-restart.md), [N235](bug-N235-failed-version-deletes-seed.md), [N236](bug-N236-pending-list-behind-absolute-path.md), [N237](bug-N237-blocked-by-unmounted-volume.md), [N238](bug-N238-restoration-forgets-changes.md), [N239](bug-N239-slow-restoration-of-a-zip.md), [N240](bug-N240-restoration-keeps-zip-files.md), [N250](bug-N250-system-task-on-other-worker.md), [N251](bug-N251-tags-alone-during-rollout.md), [N252](bug-N252-undone-scale-up.md), [N253](bug-N253-purged-tasks-return.md), [N254](bug-N254-former-service-not-restarted.md), [N255](bug-N255-absent-system-canary.md), [N256](bug-N256-failed-version-as-fallback.md), [N257](bug-N257-deadline-beside-retained-tasks.md), [N258](bug-N258-oversized-version-succeeds.md), [N259](bug-N259-revert-cancels-earlier-restart.md), [N265](bug-N265-reverted-release-stays.md), [N266](bug-N266-check-near-process-limit.md), [N267](bug-N267-directory-of-a-failed-version.md), [N268](bug-N268-slow-revert-to-a-zip.md), [N269](bug-N269-unchanged-artifact-as-successor.md), [N270](bug-N270-two-predecessors.md), [N271](bug-N271-short-lease-on-saturated-links.md), [N280](bug-N280-revert-of-a-changed-path.md), [N281](bug-N281-blocked-slot-after-failure.md), [N282](bug-N282-canary-while-tasks-restart.md), [N283](bug-N283-oversized-version-after-drain.md), [N284](bug-N284-tags-return-after-scalings.md), [N285](bug-N285-hidden-file-replaced-during-init.md), [N286](bug-N286-failed-system-canary-after-drain.md), [N287](bug-N287-scaling-through-zero-skips-dependency.md), [N288](bug-N288-canary-promoted-when-old-tasks-exit.md), [N295](bug-N295-oversized-task-blocks-revert.md), [N296](bug-N296-missing-interpreter.md), [N297](bug-N297-optind.md), [N300](bug-N300-revert-exceeds-state-budget.md), [N301](bug-N301-scale-down-exceeds-state-budget.md), [N302](bug-N302-silent-name-server.md), [N303](bug-N303-worker-wall-clock.md), [N304](bug-N304-key-retention-under-slew.md), [N305](bug-N305-quarantine-by-earlier-regexp.md), [N306](bug-N306-drain-of-quarantined-job.md), [N307](bug-N307-damage-that-changes-a-size.md), [N308](bug-N308-wall-time-of-non-voters.md), [N320](bug-N320-disconnection-stops-extra-task.md), [N321](bug-N321-old-client-and-new-status.md), [N322](bug-N322-recovery-reported-as-fork.md), [N323](bug-N323-release-hold-beside-unknown-worker.md), [N324](bug-N324-worker-dies-with-its-gateway.md), [N325](bug-N325-cursor-and-tag-of-lost-entries.md), [N326](bug-N326-upgrade-with-even-voters.md), [N327](bug-N327-removed-leader-is-not-a-member.md), [N340](bug-N340-read-behind-proxy.md), [N341](bug-N341-narrowed-token.md), [N342](bug-N342-paged-volume-copies.md), [N343](bug-N343-restart-and-revert-loop.md), [N344](bug-N344-logs-and-exec-do-not-wait.md), [N345](bug-N345-refusal-behind-load-balancer.md), [N346](bug-N346-rollout-events-of-blocked-job.md), [N347](bug-N347-metrics-of-purged-template.md), [N348](bug-N348-interrupted-stop-in-ui.md), [N349](bug-N349-exec-with-slow-reader.md), [N350](bug-N350-refusal-of-another-write.md), [N351](bug-N351-repeated-volume-delete-all.md), [N352](bug-N352-former-service-escapes-quota.md), [N360](bug-N360-secret-of-fallback-version.md), [N361](bug-N361-former-batch-job-ignores-canary.md), [N362](bug-N362-purged-system-job-on-draining-worker.md), [N370](bug-N370-transient-read-errors.md), [N371](bug-N371-excluded-server-in-membership-test.md), [N372](bug-N372-wall-time-after-a-pause.md), [N373](bug-N373-wall-time-stands-still.md), [N380](bug-N380-agent-exits-with-killed-supervisor.md), [N381](bug-N381-unresponsive-volume-blocks-agent.md), [N382](bug-N382-artifact-lock-covers-one-volume.md), [N383](bug-N383-stalled-hidden-path.md), [N384](bug-N384-explicit-sigterm-replaces-no-task.md), [N385](bug-N385-first-thread-exit-hides-sidecar.md), [N386](bug-N386-refused-thread-ends-supervisor.md), [N387](bug-N387-shared-volume-lock-order.md), [N388](bug-N388-first-unpacking-locks-late.md), [N390](bug-N390-repeat-fails-validation.md), [N391](bug-N391-regexp-on-event-loop.md), [N392](bug-N392-sole-server-loses-writes.md), [N400](bug-N400-held-worker-hides-lowest-victims.md), [N410](bug-N410-former-members-and-read-errors.md), [N411](bug-N411-stopped-agent-releases-hold.md), [N412](bug-N412-known-name-with-unknown-key.md), [N413](bug-N413-latency-taken-for-transfer.md), [N414](bug-N414-expired-token-after-a-pause.md), [N425](bug-N425-hung-volume-exposes-hidden-file.md), [N426](bug-N426-revert-restarts-stable-tasks.md), [N427](bug-N427-sidecars-exhaust-descriptors.md), [N428](bug-N428-deletion-of-stalled-volume.md), [N429](bug-N429-exit-event-at-exec.md), [N430](bug-N430-readded-artifact-keeps-old-file.md), [N431](bug-N431-host-volume-serializes-unpacking.md), [N440](bug-N440-empty-line-empties-secret.md), [N441](bug-N441-fault-event-names-foreign-tasks.md), [N442](bug-N442-logs-of-unstarted-task.md), [N443](bug-N443-token-list-of-first-release.md), [N450](bug-N450-unstarted-fallback-version.md), [N451](bug-N451-extra-task-outlasts-rollout.md), [N452](bug-N452-surge-without-spare-worker.md), [N453](bug-N453-system-canary-after-shutdown.md), [N454](bug-N454-job-run-reports-the-fallback.md), [N455](bug-N455-quarantine-beside-canary.md), [N456](bug-N456-shutdown-delay-in-quarantine.md), [N465](bug-N465-stop-of-resubmitted-template.md), [N466](bug-N466-exec-refused-after-it-ran.md), [N467](bug-N467-reading-lost-with-connection.md), [N468](bug-N468-damaged-record-size.md), [N469](bug-N469-false-rollout-event.md), [N470](bug-N470-usage-from-damaged-task.md), [N471](bug-N471-exec-starts-after-interrupt.md), [N472](bug-N472-volume-delete-all-on-old-server.md), [N480](bug-N480-logs-of-failed-init-command.md), [N481](bug-N481-forced-removal-declares-two-machines-off.md), [N482](bug-N482-earlier-key-resolves-unknown-worker.md), [N484](bug-N484-unknown-epoch-and-read-errors.md), [N485](bug-N485-large-jobs-on-long-links.md), [N490](bug-N490-relay-preempts-in-a-loop.md), [N491](bug-N491-relay-loses-vacated-worker.md), [N492](bug-N492-former-service-restart-loop.md), [N493](bug-N493-canary-leaves-the-queue.md), [N494](bug-N494-preempting-jobs-start-sequentially.md), [N500](bug-N500-system-canary-alternates-workers.md), [N501](bug-N501-oversized-system-canary.md), [N502](bug-N502-rejoined-worker-is-unknown-again.md), [N503](bug-N503-promotion-with-one-canary.md), [N510](bug-N510-corrected-url-joins-old-download.md), [N511](bug-N511-interrupted-change-of-owner.md), [N512](bug-N512-zip-names.md), [N513](bug-N513-implicit-directories.md), [N514](bug-N514-extra-slot-with-empty-volume.md), [N515](bug-N515-files-of-a-containers-root.md), [N516](bug-N516-missing-volume-is-forgotten.md), [N517](bug-N517-further-valid-images.md), [N518](bug-N518-volume-mounted-twice.md), [N519](bug-N519-umask-hides-container-volume.md), [N520](bug-N520-dangling-link-fails-every-start.md), [N521](bug-N521-update-deletes-through-a-link.md), [N525](bug-N525-lowered-min-healthy.md), [N526](bug-N526-plan-omits-stalled-rollout.md), [N527](bug-N527-drain-exits-as-refused-in-outage.md), [N528](bug-N528-shutdown-delay-of-other-stops.md), [N529](bug-N529-preemption-waits-for-dead-victim.md), [N530](bug-N530-preemption-ignores-stopping-predecessor.md), [N531](bug-N531-dead-canary-is-promoted.md), [N532](bug-N532-batch-job-pending-after-abandoned-slot.md), [N533](bug-N533-added-port-takes-existing-number.md), [N534](bug-N534-numeric-job-name.md), [N535](bug-N535-one-failed-check-lasts-min-healthy.md), [N540](bug-N540-refused-removal-applies.md), [N541](bug-N541-wiped-peer-counts-as-undamaged.md), [N542](bug-N542-data-from-before-a-restore.md), [N543](bug-N543-damaged-list-of-tokens.md), [N555](bug-N555-unreadable-volume-loses-its-deletion.md), [N560](bug-N560-system-version-never-starts.md), [N561](bug-N561-system-canary-loses-its-worker.md), [N562](bug-N562-canary-without-extra-task.md), [N565](bug-N565-late-canary-has-no-deadline.md), [N570](bug-N570-lost-held-capacity-preempts-again.md), [N571](bug-N571-false-needless-extra-slot.md), [N575](bug-N575-delayed-renewal-after-silence.md), [N576](bug-N576-revocation-between-deliveries.md), [N577](bug-N577-repeat-in-lost-namespace.md), [N578](bug-N578-one-invalid-certificate-fails-call.md), [N579](bug-N579-retry-loop-reports-refusal.md), [N580](bug-N580-result-behind-sidecars.md), [N581](bug-N581-repeated-adoption.md), [N585](bug-N585-only-attempts-share-one-worker.md), [N586](bug-N586-system-version-never-preempts.md), [N587](bug-N587-blocked-job-takes-freed-capacity.md), [N588](bug-N588-plan-beside-hold.md), [N589](bug-N589-long-predecessor-stop-causes-preemption.md), [N590](bug-N590-delay-of-extra-slot-fails-rollout.md), [N591](bug-N591-deleted-launch-version.md), [N592](bug-N592-failing-system-version-awaits-deadline.md), [N595](bug-N595-own-task-hides-job.md), [N596](bug-N596-unsent-write-is-unknown.md), [N597](bug-N597-invalid-certificate-during-restart.md), [N598](bug-N598-emptied-directory-keeps-tasks.md), [N599](bug-N599-refused-data-marked-as-damaged.md), [N605](bug-N605-update-deletes-after-a-restoration.md), [N606](bug-N606-dangling-link-above-empty-directories.md), [N607](bug-N607-old-files-behind-a-link.md), [N608](bug-N608-second-move-is-not-adopted.md), [N615](bug-N615-version-numbers-after-a-lost-record.md), [N620](bug-N620-unrelated-blocked-job.md), [N621](bug-N621-needless-failure-behind-a-link.md), [N622](bug-N622-placed-late-canary.md), [N623](bug-N623-timeout-hides-wrong-ca.md), [N630](bug-N630-extra-slots-after-failed-rollout.md), [N631](bug-N631-empty-system-slot.md), [N632](bug-N632-late-wake-up.md) |
| Version 0.3.0 as released, and the fixes of 0.4.0 | [N1040](bug-N1040-quotes-in-assignments.md), [N1100](bug-N1100-returned-plan-loses-its-priority.md), [N1260](bug-N1260-reload-after-stop.md), [N1261](bug-N1261-reload-signal-lost.md), [N1300](bug-N1300-steps-of-a-rotation.md), [N1304](bug-N1304-fallback-takes-a-claimed-host.md), [N1305](bug-N1305-references-of-a-provider.md), [N1320](bug-N1320-readiness-probe-fails.md), [N1321](bug-N1321-secret-parsed-as-env-syntax.md), [N1322](bug-N1322-gang-peers-reported-as-failures.md), [N1323](bug-N1323-plan-undercounts-a-preempted-gang.md), [N1340](bug-N1340-promotion-while-workers-are-lost.md), [N1360](bug-N1360-exclusion-after-an-outage.md), [N700](bug-N700-backlog-drains-slowly.md), [N702](bug-N702-token-file-on-the-replica-thread.md), [N703](bug-N703-exclusion-fills-other-servers.md), [N704](bug-N704-silent-worker-gets-tasks.md), [N710, N711](bug-N710-N711-download-outages.md), [N712](bug-N712-preemption-ignores-the-budget.md), [N713](bug-N713-health-checks-restart-every-task.md), [N715](bug-N715-blocked-run-holds-up-the-schedule.md), [N718](bug-N718-fragmented-placement.md), [N719](bug-N719-job-file-messages.md), [N720](bug-N720-deploy-during-registry-outage.md), [N721](bug-N721-mapped-port-address.md), [N722](bug-N722-registry-credentials.md), [N724](bug-N724-missed-template-change.md), [N725](bug-N725-namespace-put-removes-quota.md), [N727](bug-N727-port-changes-after-a-drain.md), [N728](bug-N728-missing-secret.md), [N729](bug-N729-failed-slots-not-listed.md), [N730](bug-N730-unknown-enum-values.md), [N733](bug-N733-apparmor-profile.md), [N734, N735, N737](bug-N734-N735-N737-registry-lookups.md), [N736](bug-N736-container-system-files.md), [N738](bug-N738-mixed-media-types.md), [N740](bug-N740-web-ui-wrong-answers.md), [N800](bug-N800-no-spare-segment.md), [N801](bug-N801-rebalance-spins-the-leader.md), [N850](bug-N850-pasta-of-debian-12.md), [N885](bug-N885-last-attempt-misses-its-wake-up.md), [N890](bug-N890-probes-of-whole-datacenters.md), [N891](bug-N891-burst-of-one-job-waits-many-turns.md), [N910](bug-N910-health-restarts-starve-higher-slots.md), [N911](bug-N911-blocked-slot-holds-up-health-restarts.md), [N920](bug-N920-stall-timeout-after-a-pause.md), [N930](bug-N930-endless-download-retries.md), [N1081](bug-N1081-checker-assumes-fast-reports.md), [N1220](bug-N1220-second-request-replaces-the-first.md), [N1262](bug-N1262-cordoned-worker-makes-no-offer.md), [N1400](bug-N1400-extra-task-kept-by-a-scale-down.md), [N1401](bug-N1401-signature-of-a-dropped-revision.md), [N1420](bug-N1420-quota-usage-after-merged-writes.md), [N1421](bug-N1421-late-reports-under-overload.md), [N1440](bug-N1440-burst-of-grants.md), [N1460](bug-N1460-promises-need-answers-within-3-s.md), [N1480](bug-N1480-failing-canary-without-fallback.md), [N1481](bug-N1481-plan-passes-a-stalled-rollout.md), [N1482](bug-N1482-checkers-false-alarms.md), [N1484](bug-N1484-woken-gang-keeps-its-claim.md), [N1485](bug-N1485-preemption-prolongs-a-reservation.md), [N1500](bug-N1500-rotation-beside-an-old-server.md), [N1501](bug-N1501-key-after-a-successful-exec.md), [N1520](bug-N1520-identity-wave.md), [N1521](bug-N1521-late-claim-of-a-system-job.md), [N1540](bug-N1540-logout-without-subject.md), [N1541](bug-N1541-deleted-resource-in-use.md), [N1542](bug-N1542-http-1.0-over-tls.md), [N1543](bug-N1543-task-listed-twice.md), [N1545](bug-N1545-ui-cordon-and-devices.md), [N1580](bug-N1580-drain-beside-a-kept-extra-task.md), [N1486](bug-N1486-two-requests-search-in-a-loop.md) |
| Version 0.4.0 as released, and the fixes of 0.5.0 | [B1](bug-B1-unbounded-inbox.md), [B2](bug-B2-silence-ignores-inbox.md), [B9](bug-B9-pass-without-the-rounds-reports.md), [N810](bug-N810-unfinished-handshakes.md), [N1000](bug-N1000-former-terms.md), [N1404](bug-N1404-faults-of-the-simulator.md), [N1600](bug-N1600-audit-pages-end-early.md), [N1601](bug-N1601-refused-revert-halts-apply.md), [N1602](bug-N1602-release-ignores-order.md), [N1603](bug-N1603-overflowed-generation-of-keys.md), [N1605](bug-N1605-audit-log-changes-in-place.md), [N1606](bug-N1606-replay-drops-acknowledged-entries.md), [N1620](bug-N1620-deleted-parts-stay-mapped.md), [N1621](bug-N1621-zeroed-part.md), [N1622](bug-N1622-fetch-holds-three-copies.md), [N1623](bug-N1623-N1697-backup-above-2-gib.md), [N1624](bug-N1624-fetch-never-catches-up.md), [N1625](bug-N1625-native-buffers-of-a-full-disk.md), [N1626](bug-N1626-new-sole-voter.md), [N1628](bug-N1628-add-server-on-a-slow-link.md), [N1629](bug-N1629-slow-responses-retain-old-states.md), [N1640](bug-N1640-sub-path-before-unpacking.md), [N1641](bug-N1641-restart-in-place-on-empty-volume.md), [N1642](bug-N1642-promises-postpone-all-losses.md), [N1645](bug-N1645-agent-restart-beside-hung-volume.md), [N1647](bug-N1647-archive-covers-volume.md), [N1648](bug-N1648-failed-detection-stops-tasks.md), [N1649](bug-N1649-restart-in-place-with-old-policy.md), [N1651](bug-N1651-exec-guessed-from-text.md), [N1652](bug-N1652-deferred-lease-of-a-gang.md), [N1653](bug-N1653-update-counts-as-added.md), [N1663](bug-N1663-array-exceeds-quota.md), [N1691](bug-N1691-rotation-from-an-outdated-directory.md), [N1692](bug-N1692-unknown-worker-after-a-restore.md), [N1693](bug-N1693-hold-released-while-old-tasks-stop.md), [N1696](bug-N1696-deletion-of-an-earlier-epoch.md), [N1700](bug-N1700-overlapping-backups.md), [N1715](bug-N1715-deleted-batch-job-runs-again.md), [N1716](bug-N1716-route-without-tasks.md), [N1717](bug-N1717-repeated-blocked-apply-prunes.md), [N1718](bug-N1718-repeated-blocked-revert-purges.md), [N1720](bug-N1720-repeated-selector.md), [N1721](bug-N1721-replacement-after-restart.md), [N1723](bug-N1723-repeat-reports-failure.md), [N1724](bug-N1724-unchanged-job-stalls-apply.md), [N1725](bug-N1725-unchanged-job-blocks-apply.md), [N1726](bug-N1726-revert-starts-canaries.md), [N1730](bug-N1730-scale-down-done-early.md), [N1731](bug-N1731-promotion-hides-pending-jobs.md), [N1736](bug-N1736-broken-link-prunes-jobs.md), [N1737](bug-N1737-batch-job-runs-again-after-revert.md), [N1738](bug-N1738-revert-of-type-change.md), [N1739](bug-N1739-revert-loses-owner.md), [N1745](bug-N1745-prune-exhausts-heap.md), [N1746](bug-N1746-route-claims.md), [N1747](bug-N1747-scale-downs-exhaust-heap.md), [N1748](bug-N1748-traefik-poll.md), [N1749](bug-N1749-seat-queue-is-quadratic.md), [N1750](bug-N1750-blocked-jobs-exhaust-leaders.md), [N1751](bug-N1751-device-kinds-slow-apply.md), [N1752](bug-N1752-dry-run-exhausts-heap.md), [N1754](bug-N1754-gang-launches-block-grants.md), [N1770](bug-N1770-host-volume-of-other-namespace.md), [N1771](bug-N1771-tags-that-stop-traefik.md), [N1773](bug-N1773-sub-path-creates-as-root.md), [N1774](bug-N1774-login-beside-a-deletion.md), [N1775](bug-N1775-artifact-url-in-log.md), [N1776](bug-N1776-failed-exec-of-env.md), [N1777](bug-N1777-namespace-of-worker-metrics.md), [N1778](bug-N1778-successor-kills-former-task.md), [N1779](bug-N1779-fifo-blocks-file-updates.md), [N1780](bug-N1780-sub-path-takes-directory.md), [N1781](bug-N1781-hidden-path-below-linked-sub-path.md), [N1784](bug-N1784-hidden-path-after-moved-mounts.md), [N1800](bug-N1800-rewound-history-without-hold.md), [N1801](bug-N1801-restarted-jobs-count-as-finished.md), [N1802](bug-N1802-collected-child-of-a-waiting-launch.md), [N1803](bug-N1803-N1783-version-of-a-stopping-task.md), [N1900](bug-N1900-timeline-of-a-lost-history.md), [N1901](bug-N1901-unconfirmed-tail.md), [N1910](bug-N1910-revert-of-halted-unchanged-apply.md), [N1920](bug-N1920-failed-exec-of-bash.md), [N1930](bug-N1930-deletion-of-a-replaced-copy.md), [N1940](bug-N1940-token-namespaces-uncharged.md), [N1941](bug-N1941-earlier-slots-uncharged.md), [N1942](bug-N1942-exports-delay-inputs.md), [N1950](bug-N1950-completion-in-doubt.md), [N1951](bug-N1951-refused-apply-rolls-out.md), [N1952](bug-N1952-condition-of-an-ordered-put.md), [N1953](bug-N1953-refused-upload-is-stored.md), [N1960](bug-N1960-failed-restart-repeats.md), [N1961](bug-N1961-upgrade-without-body.md), [N1962](bug-N1962-restart-before-dependency.md), [N1963](bug-N1963-watcher-follows-recreated-job.md), [N1964](bug-N1964-large-template-stops-updates.md), [N1965](bug-N1965-self-listing-gang.md), [N1966](bug-N1966-default-replaces-parameter.md), [N1967](bug-N1967-keys-beyond-latin-1.md), [N1968](bug-N1968-shared-entries-evict-events.md), [N1969](bug-N1969-variables-of-bash.md), [N1970](bug-N1970-ca-dated-by-a-wrong-clock.md), [N1971](bug-N1971-limit-ignored-after-outage.md), [N1972](bug-N1972-volume-above-the-budget.md), [N1973](bug-N1973-more-than-128-forgotten-volumes.md), [N1974](bug-N1974-deleted-exposed-path.md), [N1975](bug-N1975-restore-after-a-fast-clock.md), [N1976](bug-N1976-at-most-once-after-recovery.md), [N1977](bug-N1977-added-server-restarts-hold.md), [N1978](bug-N1978-patching-script-ignores-failures.md), [N1982](bug-N1982-new-leader-overtakes-blocked-jobs.md), [N1983](bug-N1983-leader-never-idles.md), [N2000](bug-N2000-lost-tasks-exceed-budget.md), [N2010](bug-N2010-scale-down-waits-for-a-lease.md), [N2011](bug-N2011-scaling-fails-for-an-older-slot.md), [N2012](bug-N2012-update-with-scale-down-done-early.md), [N2013](bug-N2013-second-revert-skips-a-taken-job.md), [N2014](bug-N2014-wildcard-takes-tls-options.md), [N2015](bug-N2015-router-without-tls-takes-tls-options.md), [N2016](bug-N2016-alternative-lends-its-priority.md), [N2017](bug-N2017-tls-options-of-an-entry-point.md), [N2018](bug-N2018-repeated-worker-selector.md), [N2020](bug-N2020-earlier-routes-uncharged.md), [N2021](bug-N2021-unplaceable-jobs-slow-seats.md), [N2022](bug-N2022-restart-without-inputs.md), [N2023](bug-N2023-restart-before-dependency-child.md), [N2025](bug-N2025-key-with-control-character.md), [N2030](bug-N2030-N2031-upgraded-leader-forks-the-log.md), [N2032](bug-N2032-concurrent-announcements.md), [N2040](bug-N2040-recreated-mount-parent.md), [N2041](bug-N2041-stale-artifact-history.md), [N2042](bug-N2042-equals-sign-in-a-path.md), [N2060](bug-N2060-hanging-start-blocks-update.md), [N2080](bug-N2080-stalled-links-after-a-loss.md), [N2081](bug-N2081-election-counted-late.md), [Q7](bug-Q7-dependent-of-deleted-job-waits.md), [U1](bug-U1-U2-false-floors.md), [U3](bug-U3-raised-max-lease.md), [U20](bug-U20-forged-attestations.md), [U22](bug-U22-shared-limit-of-a-proxy-file.md), [U52](bug-U52-canary-without-a-fallback.md), [U99](bug-U99-relaxed-checkers.md), [V3](bug-V3-ci-script-reverts-good-deployment.md), [V7](bug-V7-scaling-succeeds-without-tasks.md), [V8](bug-V8-scaling-has-no-deadline.md), [X1](bug-X1-import-drops-replace.md), [X2](bug-X2-tls-options-of-a-host.md), [X5](bug-X5-unverified-claim.md), [X8](bug-X8-import-paths-and-references.md), [X13](bug-X13-import-partial-reads.md), [X22](bug-X22-import-unread-values.md), [X27](bug-X27-import-hcl-values.md), [X30](bug-X30-real-providers.md) |
| Tests | [T1](bug-T1-expiring-fixture.md), [T2](bug-T2-short-task-start.md), [T3](bug-T3-refusal-in-api-test.md), [T4](bug-T4-hops-of-killed-servers.md), [T5](bug-T5-test-of-repeated-votes.md), [T6](bug-T6-release-before-renewal.md), [T7](bug-T7-empty-output-after-unpacking.md), [T8](bug-T8-unretried-scan.md) |
| Other code beside these | [exit during shutdown delay](bug-exit-during-shutdown-delay.md), [former leader refusal](bug-former-leader-refusal.md), [lead refused membership command](bug-lead-refused-membership-command.md), [lead snapshot read error](bug-lead-snapshot-read-error.md), [reused task id](bug-reused-task-id.md), [write after token expiry](bug-write-after-token-expiry.md), [termination during start](bug-termination-during-start.md) |
