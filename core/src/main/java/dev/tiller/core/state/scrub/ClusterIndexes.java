package dev.tiller.core.state.scrub;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SecretStore;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import java.util.List;

/** Derives the links between jobs, the workers' ids by name, and the state's totals. */
final class ClusterIndexes {
  private ClusterIndexes() {}

  /** Returns whether any of them differs from what the primary records give. Reads all of those. */
  static boolean areStale(ClusterState state) {
    ClusterState expected = rebuildIndexes(state);
    return !expected.jobLinks.hasSameLinks(state.jobLinks)
        || !expected.workerIdsByName.equals(state.workerIdsByName)
        || !expected.namespaceCharges.equals(state.namespaceCharges)
        || expected.recordChargeBytes != state.recordChargeBytes
        || expected.shortLeaseTaskCount != state.shortLeaseTaskCount
        || expected.slotGrowthBytes != state.slotGrowthBytes
        || expected.chargeBitsPerWorker != state.chargeBitsPerWorker;
  }

  static ClusterState rebuildIndexes(ClusterState state) {
    ClusterState rebuilt = new ClusterState(state);
    rebuilt.jobLinks = JobLinks.EMPTY;
    rebuilt.workerIdsByName = ClusterState.EMPTY.workerIdsByName;
    rebuilt.namespaceCharges = ClusterState.EMPTY.namespaceCharges;
    rebuilt.recordChargeBytes = 0;
    rebuilt.slotGrowthBytes = 0;
    rebuilt.shortLeaseTaskCount = 0;
    rebuilt.chargeBitsPerWorker = 0;
    for (JobState job : state.getJobs()) {
      rebuilt.jobLinks = rebuilt.jobLinks.replaceJob(job.name(), null, job);
      List<JobVersion> versions = job.versions();
      long specBytes = 0;
      for (int index = 0; index < versions.size(); index++) {
        specBytes += StateBudget.chargeVersion(versions.get(index), versions.subList(0, index));
      }
      StateBudget.chargeVersions(rebuilt, job.name(), specBytes, List.of(), versions);
      StateBudget.chargeJob(rebuilt, job.name(), null, job);
      job.slots().forEach(slot -> rebuilt.countSlot(null, slot));
    }
    for (WorkerState worker : state.workers.toList()) {
      rebuilt.workerIdsByName = rebuilt.workerIdsByName.with(worker.info().getName(), worker.id());
      rebuilt.recordChargeBytes += StateBudget.chargeWorker(worker.worker());
    }
    for (Token token : state.getStoredTokens()) {
      rebuilt.recordChargeBytes += StateBudget.chargeToken(token);
    }
    for (Secret secret : state.secrets) {
      StateBudget.chargeNamespace(rebuilt, secret.getName(), SecretStore.chargeSecret(secret), 0);
    }
    state.releases.forEachCharge(
        (name, bytes) -> StateBudget.chargeNamespace(rebuilt, name, bytes, 0));
    return rebuilt;
  }
}
