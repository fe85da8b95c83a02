package dev.tiller.server.http.endpoints;

import com.google.common.collect.Streams;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Refuses the deletion of a record that is in use, unless the request has {@link #FORCE}. */
final class Deletions {
  static final Parameter<Boolean> FORCE =
      new Parameter<>("force", Boolean.class, "Deletes it although a job uses it.");

  private Deletions() {}

  /** {@code describeUse} returns the refusal's message, or nothing if the record is unused. */
  static CompletableFuture<Acknowledgement> submitUnlessUsed(
      Exchange exchange,
      Command.Builder command,
      Function<ClusterState, Optional<String>> describeUse) {
    if (exchange.getParameter(FORCE, false)) {
      return Results.submitAndAcknowledge(exchange, command);
    }
    return exchange
        .getSubmitter()
        .awaitPredecessor()
        .thenCompose(_ -> exchange.prepareWrite(describeUse))
        .thenCompose(use ->
            use.isEmpty()
                ? Results.submitAndAcknowledge(exchange, command)
                : Results.acknowledgeRepeat(exchange, new ProblemException(409, use.get())));
  }

  static Stream<JobState> streamUnfinishedJobs(ClusterState state) {
    return Streams.stream(state.getJobs())
        .filter(JobState::isVisible)
        .filter(job -> !job.record().getStopped() && job.record().getFinishedAtMs() == 0);
  }

  /** During a rollout, a job also starts tasks of its stable or fallback version. */
  static Stream<JobSpec> streamStartableSpecs(JobState job) {
    return job.versions().stream()
        .filter(version ->
            version.getVersion() == job.record().getVersion()
                || Objects.equals(version, job.findStableOrFallbackVersion()))
        .map(JobVersion::getSpec);
  }
}
