package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.Precondition;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.time.Instant;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks what a command of any kind may require: its token, its predecessor, a feature level and a
 * job's version.
 */
public final class CommandConditions {
  private CommandConditions() {}

  /** Returns whether {@code command} is undecided, and would be refused for an undecided one. */
  public static boolean awaitsPredecessor(ClusterState state, Command command) {
    return command.hasPredecessorKey()
        && state.findIdempotencyRecord(command.getPredecessorKey()) == null
        && state.findIdempotencyRecord(command.getIdempotencyKey()) == null;
  }

  public static @Nullable CommandResult findRefusal(ClusterState state, Command command) {
    if (!command.getTokenHash().isEmpty() && state.findToken(command.getTokenHash()) == null) {
      return Results.createError(Code.UNAUTHORIZED, "the token is unknown or revoked");
    }
    if (command.hasPredecessorKey()) {
      IdempotencyRecord predecessor = state.findIdempotencyRecord(command.getPredecessorKey());
      // A predecessor that was itself refused for this reason does not vouch for those before it.
      if (predecessor == null || predecessor.getResult().getCode() == Code.PREDECESSOR_UNKNOWN) {
        return Results.createError(
            Code.PREDECESSOR_UNKNOWN,
            "the write that Tiller-After names, or one before it, has an unknown outcome");
      } else if (predecessor.getResult().getCode() == Code.BATCH_BEGUN) {
        return Results.createError(Code.INVALID, "Tiller-After: must not name a batch");
      }
    }
    CommandResult refusal = FeatureGate.findRefusal(state, command);
    if (refusal != null || !command.hasPrecondition()) {
      return refusal;
    }
    return command.hasDrainWorker()
        ? checkDrain(state, command.getDrainWorker().getName(), command.getPrecondition())
        : checkPrecondition(state, command.getPrecondition());
  }

  /** A drain's entity tag is its deadline in Unix milliseconds. */
  private static @Nullable CommandResult checkDrain(
      ClusterState state, String workerName, Precondition precondition) {
    WorkerState worker = state.findWorker(workerName);
    long deadlineAtMillis = worker == null ? 0 : worker.worker().getDrainDeadlineAtMs();
    Predicate<Precondition.Versions> matchesDrain =
        tags ->
            deadlineAtMillis != 0
                && (tags.getAny() || tags.getVersionsList().contains(deadlineAtMillis));
    if ((!precondition.hasIfMatch() || matchesDrain.test(precondition.getIfMatch()))
        && !matchesDrain.test(precondition.getIfNoneMatch())) {
      return null;
    }
    return Results.createError(
        Code.PRECONDITION_FAILED,
        "the drain of worker=%s has changed: %s",
        workerName,
        deadlineAtMillis == 0
            ? "it has none"
            : "its deadline is " + Instant.ofEpochMilli(deadlineAtMillis));
  }

  private static @Nullable CommandResult checkPrecondition(
      ClusterState state, Precondition precondition) {
    JobState job = state.findVisibleJob(precondition.getJobName());
    String failedHeader;
    if (precondition.hasIfMatch() && !matchesJob(state, precondition.getIfMatch(), job)) {
      failedHeader = "If-Match";
    } else if (matchesJob(state, precondition.getIfNoneMatch(), job)) {
      failedHeader = "If-None-Match";
    } else {
      return null;
    }
    return Results.createError(
        Code.PRECONDITION_FAILED,
        "%s failed: job=%s %s",
        failedHeader,
        precondition.getJobName(),
        job == null
            ? "does not exist"
            : "has version=%d and tagId=%d"
                .formatted(job.record().getVersion(), computeTagId(state, job.record())));
  }

  /** Returns the id in an entity tag of {@code job}. A new epoch issues the lost versions again. */
  public static long computeTagId(ClusterState state, Job job) {
    return job.getRunId() + state.getClusterInfo().getEpochSequence();
  }

  private static boolean matchesJob(
      ClusterState state, Precondition.Versions versions, @Nullable JobState job) {
    if (job == null) {
      return false;
    }
    long version = job.record().getVersion();
    return versions.getAny()
        || versions.getVersionsList().contains(version)
        || versions.getRunVersionsList().stream()
            .anyMatch(tag ->
                tag.getVersion() == version && tag.getRunId() == computeTagId(state, job.record()));
  }
}
