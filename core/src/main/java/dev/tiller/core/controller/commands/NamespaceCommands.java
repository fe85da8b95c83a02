package dev.tiller.core.controller.commands;

import com.google.common.collect.Iterables;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.RetainedLimits;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.NamespaceTable;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides the changes of namespaces, and keeps the changes of jobs within their limits. */
public final class NamespaceCommands {
  private static final int MAX_NAMESPACE_COUNT = 1000;

  private NamespaceCommands() {}

  public static CommandResult putNamespace(
      ProposedState proposed, VolumeCommands volumes, Namespace limits, RetainedLimits retained) {
    NamespaceTable table = proposed.getState().getNamespaces();
    Namespace old = table.findNamespace(limits.getName());
    ClusterState state = proposed.getState();
    Namespace previous = old == null ? Namespace.getDefaultInstance() : old;
    Namespace namespace =
        retainLimits(limits, previous, retained)
            .setCreationId(old == null ? proposed.getSequence() : previous.getCreationId())
            .setPrecedingTaskId(old == null ? state.getLastTaskId() : previous.getPrecedingTaskId())
            .build();
    if (namespace.equals(old)) {
      return Results.UNCHANGED;
    } else if (old == null && table.getRecordCount() >= MAX_NAMESPACE_COUNT) {
      return Results.createError(
          Code.CONFLICT, "the limit of %d namespaces is reached", MAX_NAMESPACE_COUNT);
    }
    // Version 0.2.0 left the volumes of a deleted namespace in their slots.
    CommandResult refusal = old == null ? volumes.releaseVolumes(namespace.getName()) : null;
    if (refusal != null) {
      return refusal;
    }
    // It also left the name in its tokens.
    Transaction.Builder transaction =
        old == null
            ? TokenCommands.removeFromLegacyTokens(proposed.getState(), namespace.getName())
            : Transaction.newBuilder();
    proposed.commitTransaction(transaction.addPutNamespaces(namespace).build());
    return CommandResult.newBuilder().setCreated(old == null).build();
  }

  private static Namespace.Builder retainLimits(
      Namespace limits, Namespace stored, RetainedLimits retained) {
    Namespace.Builder merged = limits.toBuilder();
    if (retained.getQuotaCpu() && stored.hasQuotaCpuMillis()) {
      merged.setQuotaCpuMillis(stored.getQuotaCpuMillis());
    }
    if (retained.getQuotaMemory() && stored.hasQuotaMemoryMib()) {
      merged.setQuotaMemoryMib(stored.getQuotaMemoryMib());
    }
    Map<String, NamedCount> devices = new TreeMap<>();
    Iterables.concat(stored.getQuotaDevicesList(), limits.getQuotaDevicesList())
        .forEach(quota -> devices.put(quota.getName(), quota));
    retained.getUnlimitedDeviceKindsList().forEach(devices::remove);
    merged.clearQuotaDevices().addAllQuotaDevices(devices.values());
    if (retained.getMaxPriority() && stored.hasMaxPriority()) {
      merged.setMaxPriority(stored.getMaxPriority());
    }
    return retained.getWeight() ? merged.setWeight(stored.getWeight()) : merged;
  }

  /** It reads the index of jobs, because a stale count must not leave one without a namespace. */
  public static CommandResult deleteNamespace(
      ProposedState proposed, VolumeCommands volumes, String name) {
    ClusterState state = proposed.getState();
    if (name.equals(Namespaces.DEFAULT)) {
      return Results.createError(Code.CONFLICT, "namespace=default cannot be deleted");
    } else if (state.getNamespaces().findNamespace(name) == null) {
      return Results.UNCHANGED;
    }
    JobState job = Iterables.getFirst(state.getNamespaceJobs(name), null);
    if (job != null) {
      return Results.createError(
          Code.CONFLICT,
          "namespace=%s still has job=%s; purge its jobs first",
          name,
          Namespaces.getLocalName(job.name()));
    }
    Secret secret = state.getSecrets().findAnySecret(name);
    if (secret != null) {
      return Results.createError(
          Code.CONFLICT,
          "namespace=%s still has secret=%s; delete its secrets first",
          name,
          Namespaces.getLocalName(secret.getName()));
    }
    // A revert could otherwise create jobs in a later namespace of this name.
    Release release = state.getReleases().findReleaseInNamespace(name);
    if (release != null) {
      return Results.createError(
          Code.CONFLICT,
          "release=%s still uses namespace=%s; delete it first, with `tiller release delete`",
          release.getName(),
          name);
    }
    CommandResult refusal = volumes.releaseVolumes(name);
    if (refusal != null) {
      return refusal;
    }
    proposed.commitTransaction(
        TokenCommands.removeNamespace(proposed.getState(), name)
            .addDeletedNamespaces(name)
            .build());
    return Results.APPLIED;
  }

  /** Decides {@code command}, and rolls it back if it takes its job beyond a limit. */
  public static CommandResult decideWithinLimits(
      ProposedState proposed, Command command, Function<Command, CommandResult> decide) {
    String jobName = Commands.getJobName(command);
    String targetName = jobName.isEmpty() ? Commands.getSecretName(command) : jobName;
    if (targetName.isEmpty()) {
      return decide.apply(command);
    }
    String name = Namespaces.getNamespace(targetName);
    // The namespace may have left the token since a server admitted the request.
    Token token = proposed.getState().findToken(command.getTokenHash());
    if (token != null && !Namespaces.isPermitted(token, name)) {
      return Results.createError(Code.FORBIDDEN, "the token has no access to namespace=%s", name);
    } else if (command.hasPutSecret()
        && proposed.getState().getNamespaces().findNamespace(name) == null) {
      return createNotFound(name);
    } else if (jobName.isEmpty()) {
      return decide.apply(command);
    }
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    CommandResult result = decide.apply(command);
    CommandResult refusal =
        result.getCode() == Code.APPLIED && !command.hasRepairJob()
            ? findRefusal(savepoint.state(), proposed.getState(), command, jobName)
            : null;
    if (refusal == null) {
      return result;
    }
    proposed.rollBack(savepoint);
    return refusal;
  }

  private static @Nullable CommandResult findRefusal(
      ClusterState before, ClusterState after, Command command, String jobName) {
    String name = Namespaces.getNamespace(jobName);
    Namespace namespace = after.getNamespaces().findNamespace(name);
    JobState job = after.findVisibleJob(jobName);
    if (job != null && needsAdmission(before, command, job)) {
      if (namespace == null) {
        return createNotFound(name);
      } else if (namespace.hasMaxPriority()
          && job.getSpec().getPriority() > namespace.getMaxPriority()) {
        return Results.createError(
            Code.FORBIDDEN,
            "priority=%d exceeds max_priority=%d of namespace=%s",
            job.getSpec().getPriority(),
            namespace.getMaxPriority(),
            name);
      }
    }
    String excess = command.hasStopJob() ? null : Quotas.findExcess(before, after, jobName);
    return excess == null ? null : Results.createError(Code.CONFLICT, "%s", excess);
  }

  /** Returns whether {@code command} gave {@code job} a spec, or began a run of it. */
  private static boolean needsAdmission(ClusterState before, Command command, JobState job) {
    JobState old = before.findJob(job.name());
    boolean runsAgain =
        old != null
            && old.record().getFinishedAtMs() != 0
            && job.record().getFinishedAtMs() == 0
            && !job.record().getStopped();
    return runsAgain || command.hasPutJob() || command.hasRevertJob() || command.hasDispatchJob();
  }

  static CommandResult createNotFound(String name) {
    return Results.createError(
        Code.NOT_FOUND,
        "namespace=%s does not exist; an admin creates it with `tiller namespace put`",
        name);
  }
}
