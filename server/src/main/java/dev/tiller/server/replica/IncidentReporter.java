package dev.tiller.server.replica;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Incident;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Scrubber;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records in the replicated log what this server has repaired or rejected. */
final class IncidentReporter {
  private static final Logger LOG = LoggerFactory.getLogger(IncidentReporter.class);
  private static final int MAX_INCIDENTS_PER_PASS = 50;

  private final NodeContext context;
  private final Consumer<Command.Builder> commandSubmitter;

  IncidentReporter(NodeContext context, Consumer<Command.Builder> commandSubmitter) {
    this.context = context;
    this.commandSubmitter = commandSubmitter;
  }

  void reportRebuilds(Scrubber.Report report, ClusterState state) {
    for (String name : limitIncidents(report.staleJobNames())) {
      reportRebuild("job:" + name, "its task counts were stale or missing");
    }
    for (int workerId : limitIncidents(report.staleWorkerIds())) {
      var worker = state.findWorker(workerId);
      if (worker != null) {
        reportRebuild("worker:" + worker.info().getName(), "its resource usage was stale");
      }
    }
    if (report.staleSlotLists()) {
      reportRebuild("workers", "a worker's list of tasks differed from the jobs' slots");
    }
  }

  private static <T> List<T> limitIncidents(List<T> subjects) {
    return subjects.subList(0, Math.min(subjects.size(), MAX_INCIDENTS_PER_PASS));
  }

  private void reportRebuild(String subject, String detail) {
    context.counters().derivedRebuilds.increment();
    LOG.warn("rebuilt a derived record of {}: {}", subject, detail);
    reportIncident(Incident.Kind.DERIVED_REBUILT, subject, detail);
  }

  void reportIncident(Incident.Kind kind, String subject, String detail) {
    commandSubmitter.accept(
        Command.newBuilder()
            .setIdempotencyKey(context.createIdempotencyKey())
            .setRecordIncident(
                Incident.newBuilder()
                    .setKind(kind)
                    .setServerId(context.serverId())
                    .setSubject(subject)
                    .setDetail(detail)));
  }
}
