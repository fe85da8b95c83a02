package dev.tiller.server.http.endpoints;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Variable;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.jobspec.JobSpecParser;
import dev.tiller.server.jobspec.Units;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a submitted job definition into its command. */
final class JobSubmissions {
  private static final ByteString PLACEHOLDER = ByteString.copyFromUtf8(Visibility.PLACEHOLDER);

  private JobSubmissions() {}

  /**
   * Gives each image of {@code command} a digest. A repeat of a decided request gets its first
   * result instead, whatever has become of the registry or the tag.
   */
  static CompletableFuture<PreparedChange> prepareChange(
      Exchange exchange, ImageResolver images, PutJob.Builder command, int itemNumber) {
    Command.Builder unresolved = Command.newBuilder().setPutJob(command);
    if (!ImageResolver.needsRegistry(command.getSpec().getTask())) {
      return CompletableFuture.completedFuture(new PreparedChange(unresolved));
    }
    CommandResult known = exchange.getSubmitter().findEarlierResult(itemNumber);
    if (known != null) {
      return CompletableFuture.completedFuture(new PreparedChange(unresolved, known, List.of()));
    }
    // The predecessor may store the digest that this change keeps.
    CompletableFuture<?> predecessor =
        ImageResolver.keepsDigests(exchange)
            ? exchange.getSubmitter().awaitPredecessor()
            : CompletableFuture.completedFuture(true);
    return predecessor
        .thenCompose(_ -> images.resolveImages(exchange, command.getSpec()))
        .thenApply(resolution ->
            new PreparedChange(
                Command.newBuilder().setPutJob(command.setSpec(resolution.spec())),
                null,
                resolution.warnings()))
        .exceptionallyCompose(failure ->
            exchange
                .getSubmitter()
                .recoverEarlierResult(itemNumber, failure)
                .thenApply(earlier -> new PreparedChange(unresolved, earlier, List.of())));
  }

  /** Validation compiles each regexp, which can take tens of milliseconds. */
  static boolean hasRegexp(@Nullable JobDefinition job) {
    return job != null
        && job.constraints() != null
        && job.constraints().stream()
            .anyMatch(constraint -> constraint != null && "regexp".equals(constraint.operator()));
  }

  /** Parses a request whose path and body, {@code job}, describe one job. */
  static PutJob.Builder parseRequest(Exchange exchange, JobDefinition job) {
    String requested = exchange.getScope().findRequested();
    if (job.namespace() != null && requested != null && !job.namespace().equals(requested)) {
      throw new InvalidFieldException(
          "namespace",
          "is %s in the body but %s in the URL"
              .formatted(quoteValue(job.namespace()), quoteValue(requested)));
    }
    return parseSubmission(exchange, exchange.getPathName(), job);
  }

  static PutJob.Builder parseSubmission(
      Exchange exchange, @Nullable String name, JobDefinition job) {
    JobSpec spec = JobSpecParser.parseJob(name, job);
    if (spec.getTask().getLeaseMs() > exchange.getMaxLeaseMillis()) {
      throw new InvalidFieldException(
          "lease",
          "exceeds max_lease=%s of the servers' configuration"
              .formatted(Units.formatDuration(exchange.getMaxLeaseMillis())));
    }
    for (Variable variable : spec.getTask().getEnvList()) {
      checkNotRedacted("env." + variable.getName(), variable.getValueBytes());
    }
    for (AuxiliaryCommand command :
        Iterables.concat(spec.getTask().getInitCommandsList(), spec.getTask().getSidecarsList())) {
      for (Variable variable : command.getEnvList()) {
        checkNotRedacted(
            command.getName() + ".env." + variable.getName(), variable.getValueBytes());
      }
    }
    for (int index = 0; index < spec.getTask().getFilesCount(); index++) {
      checkNotRedacted(
          "files[" + index + "].content", spec.getTask().getFiles(index).getContentBytes());
    }
    String namespace =
        job.namespace() == null
            ? exchange.getScope().getNamespace()
            : exchange.getScope().checkNamespace(job.namespace());
    JobSpec.Builder qualified =
        spec.toBuilder()
            .setName(Namespaces.qualifyName(namespace, spec.getName()))
            .clearDependsOn();
    spec.getDependsOnList()
        .forEach(
            dependency -> qualified.addDependsOn(Namespaces.qualifyName(namespace, dependency)));
    return PutJob.newBuilder().setSpec(qualified).setKeepCount(job.count() == null);
  }

  /** Takes bytes, because a message that is asked for the string keeps that instead. */
  private static void checkNotRedacted(String field, ByteString value) {
    if (value.equals(PLACEHOLDER)) {
      throw new InvalidFieldException(
          field, "is the placeholder that a read token sees; read the job with a deploy token");
    }
  }
}
